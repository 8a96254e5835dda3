/**
 * The witness: small files outside the cluster that say how far each dictionary has come. From
 * within, disks that were all restored look like a power cut, and only these files tell the two
 * apart.
 *
 * <p>{@link WitnessFiles} has the layout, and {@link Standing} holds a catalog against them.
 */
package dev.permacode.server.witness;
