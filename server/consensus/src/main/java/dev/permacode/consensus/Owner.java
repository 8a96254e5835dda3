package dev.permacode.consensus;

import dev.permacode.core.Digests;
import dev.permacode.core.env.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Whose log it is, and where that voter last took part.
 *
 * @param cluster 0 for a blank node, which has not been enlisted
 * @param copied whether its file was a copy at some start, and it has not caught up since
 * @param isAhead see {@link Consensus#noteAhead}
 */
record Owner(
    long id, long cluster, Address address, List<Address> seeds, boolean copied, boolean isAhead) {
  Owner(long id, long cluster, Address address, List<Address> seeds) {
    this(id, cluster, address, seeds, false, false);
  }

  Owner at(long newCluster, Setup place) {
    return new Owner(id, newCluster, place.self(), place.seeds(), copied, isAhead);
  }

  Owner withAhead(boolean value) {
    return new Owner(id, cluster, address, seeds, copied, value);
  }

  /** A copy may be from before its voter was ahead. */
  Owner withCopied(boolean isCopy) {
    return new Owner(id, cluster, address, seeds, isCopy, isAhead || isCopy);
  }

  /**
   * A copy of a cluster and a cluster that has moved look alike: the same bytes at a new address,
   * with seeds that share nothing with the old place. Either is a new cluster, whose identity all
   * of its voters work out alike before they dial anyone.
   */
  long clusterAt(Setup now, Roster roster) {
    List<Address> oldPlace = new ArrayList<>(seeds);
    if (roster.cluster() == cluster) {
      roster.everyone().forEach(peer -> oldPlace.add(peer.address()));
    }
    if (cluster == 0
        || address.equals(now.self())
        || !Collections.disjoint(oldPlace, now.seeds())) {
      return cluster;
    }
    return clusterMovedTo(now.seeds());
  }

  long clusterMovedTo(List<Address> newSeeds) {
    long[] place = newSeeds.stream().mapToLong(seed -> seed.toString().hashCode()).toArray();
    return Digests.fold(cluster, place) | 1;
  }
}
