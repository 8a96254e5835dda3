/**
 * The catalog's replicated log: Raft, for disks that may be lost or go back in time. The rest of
 * the node sees only {@link Consensus}.
 *
 * <p>A {@link Voter} starts behind its {@link Gate}, and then follows, stands for election ({@link
 * Elections}) or leads ({@link Leadership}). {@link Recovery} has all that needs an operator's
 * word. Start at {@link RaftConsensus}.
 */
package dev.permacode.consensus;
