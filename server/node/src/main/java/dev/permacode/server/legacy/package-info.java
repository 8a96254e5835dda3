/**
 * What the leader does about things that earlier releases stored, and that this one no longer
 * writes.
 */
package dev.permacode.server.legacy;
