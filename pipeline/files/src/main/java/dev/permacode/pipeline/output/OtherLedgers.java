package dev.permacode.pipeline.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The jobs that were given a folder above or below a run's, and put files where it writes. No run
 * amends their manifests, so it must keep clear of them.
 *
 * @param folder the run's, a real one
 * @param folders that it writes to, below that
 */
record OtherLedgers(Location folder, Set<String> folders) {
  /**
   * Refuses the files in those folders that the run would take, and those that were deleted and not
   * forgotten, which a rerun of their job would put back beside the run's.
   */
  void checkClearOf(Predicate<String> isTaken) throws IOException, InterruptedException {
    Set<Location> roots = new LinkedHashSet<>();
    for (String prefix : folders) {
      Location above = Survey.folderAt(folder, prefix);
      while (above != null && roots.add(above)) {
        above = above.parent();
      }
    }
    roots.remove(folder);
    for (Location root : roots) {
      Ledger ledger =
          new Ledger(
              root,
              (head, _) -> head.names().stream().anyMatch(name -> ownName(root, name).isPresent()));
      for (Account account : ledger.readIfListable().accounts()) {
        for (String name : account.names()) {
          Optional<String> own = ownName(root, name);
          Location file = root.resolve(name);
          if (own.isPresent()
              && (isTaken.test(own.get())
                  || (!(account instanceof Claim) && file.status() == null))) {
            throw PermacodeException.invalid(
                "%s belongs to %s, whose --out was %s. Give that as --out, or delete the files and run: permacode forget %s"
                    .formatted(
                        file,
                        account.job(),
                        root,
                        account instanceof Claim claim
                            ? root.resolve(claim.fileName())
                            : file.parent()));
          }
        }
      }
    }
  }

  /** What the run would call that job's file, if it is in one of the folders. */
  private Optional<String> ownName(Location root, String name) {
    return folder.nameOf(root.resolve(name)).filter(own -> folders.contains(Account.folderOf(own)));
  }
}
