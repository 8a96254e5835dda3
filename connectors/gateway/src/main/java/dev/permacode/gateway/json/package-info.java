/** The gateway's HTTP port, for calls of a few rows in JSON. Start at {@link JsonCalls}. */
package dev.permacode.gateway.json;
