/**
 * The fault check, {@code bin/faults}: real processes fail under load, clients record what they
 * send and get back, and a checker judges the record. Start at {@link RunCommand}.
 */
package dev.permacode.faults;
