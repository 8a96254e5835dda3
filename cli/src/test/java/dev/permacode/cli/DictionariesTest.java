package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Listing, renaming and dropping dictionaries. */
final class DictionariesTest extends Workbench {
  private List<String> listed() throws Exception {
    return cli.run("list", "--json")
        .json()
        .valueStream()
        .map(it -> it.get("dictionary").asString())
        .toList();
  }

  @Test
  void aChangeThatCannotBeReportedIsNoRefusal(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    loadAndCheck(List.of("ann"));
    Cli full = cli.inShell("exec \"$@\" >/dev/full");
    String gone = write("gone.txt", List.of("ann"));

    full.run("erase", dictionary, gone, "--dry-run").failed(1, "No space");
    full.run("alter", dictionary).failed(1, "No space");
    full.run("erase", dictionary, gone, "--confirm", dictionary).failed(3, "is made");
    full.run("alter", dictionary, "--null", "x").failed(3, "is made");
    full.run("drop", dictionary, "--confirm", dictionary).failed(3, "is made");
    assertThat(listed()).doesNotContain(dictionary);
  }

  @Test
  void codesFollowTheirDictionaryAndNeverItsName(TestCluster cluster) throws Exception {
    create(cluster, new Model());
    String renamed = dictionary + "-old";
    loadAndCheck(List.of("ann", "bob"));
    cli.run("bitmap", "load-1", "--out", "users").succeeded();

    run("rename", "no spaces").failed(1, "letters");
    run("rename", renamed).succeeded();
    assertThat(listed()).contains(renamed).doesNotContain(dictionary);
    cli.run("decode", renamed, "load-1", "--out", "back").succeeded();
    assertThat(lines("back/load-1.txt")).containsExactly("ann", "bob");
    cli.run("rename", renamed, dictionary).succeeded();

    run("drop").failed(2, "--confirm " + dictionary);
    run("drop", "--confirm", renamed).failed(2, "--confirm " + dictionary);
    assertThat(cli.run("list").succeeded().out()).containsPattern(dictionary + " +open +1 +2 ");
    run("drop", "--confirm", dictionary).succeeded();
    run("drop", "--confirm", dictionary).succeeded();
    assertThat(listed()).doesNotContain(dictionary);

    run("create").succeeded();
    run("load", write("new.txt", "cy\ndee\n")).succeeded();
    run("decode", "load-1", "--out", "wrong").failed(1, "different dictionary");
    run("decode", "users", "--out", "wrong2").failed(1, "different dictionary");
  }
}
