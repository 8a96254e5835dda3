/**
 * The small HTTP server of nodes and gateways. Start at {@link WebServer}. Each {@link Route} names
 * the role that it needs.
 */
package dev.permacode.web;
