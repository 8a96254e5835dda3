package dev.permacode.web;

import dev.permacode.core.security.Limits;

/** A request that has the role for its route. The route must hold it to the limits. */
public record WebRequest(byte[] body, Limits limits) {}
