/**
 * Calls over TCP, with mutual TLS and bounded memory. {@link NettyTransport} makes them, {@link
 * NettyServer} answers them, and {@link MessageFrame} is their form on the wire.
 */
package dev.permacode.net;
