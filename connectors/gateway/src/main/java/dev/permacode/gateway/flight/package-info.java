/**
 * The gateway's Arrow Flight port, for bulk calls. {@link FlightPort} admits a call, {@link
 * Exchange} makes its stream blocking, and {@link BulkCalls} loads, encodes or decodes it.
 */
package dev.permacode.gateway.flight;
