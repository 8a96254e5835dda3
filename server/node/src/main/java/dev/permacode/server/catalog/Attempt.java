package dev.permacode.server.catalog;

/** An open attempt at a load. Its id is unique in the cluster, and ids only rise. */
public record Attempt(long id, long dictionary, String loadId, int parts) {}
