/**
 * Benchmarks of nodes that hold far more strings than they can cache. {@link DenseShard} plays one
 * full-size shard, and {@link DenseMachines} plays whole machines at a small scale. Both work on a
 * {@link Rig}: its {@link Nodes} get their past from {@link ForgedYears}, and {@link CheckedCalls}
 * loads and reads, and checks every code.
 */
package dev.permacode.bench.dense;
