/**
 * Every record that is stored, each in a {@link Frame} with a checksum. No type here is also a
 * message, so that a change to a message can't change what is on disk.
 *
 * <p>A {@link Command} is an entry of the catalog's log, and a {@link VersionRecord} turns a load's
 * strings into codes.
 */
package dev.permacode.records;
