/**
 * The witness: small files outside the cluster that say how far each dictionary has come. From
 * within, disks that were all restored look like a power cut, and only these files tell the two
 * apart.
 *
 * <p>{@link WitnessFiles} has the layout, and {@link Standing} holds a catalog against them. {@link
 * ErasureFiles} has the lists of erasures, which stand apart from those. {@link Tidings} is what a
 * node reads when it hears no leader, and {@link ToldErasures} says what any copy must hide.
 */
package dev.permacode.server.witness;
