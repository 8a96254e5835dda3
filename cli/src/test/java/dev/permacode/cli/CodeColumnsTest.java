package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table that went through several loads has columns of codes from several dictionaries. */
final class CodeColumnsTest extends Workbench {
  private String users;
  private String pages;

  @BeforeEach
  void loadBothColumns(TestCluster cluster) throws Exception {
    write("in/a.csv", "user,page,n\nann,/home,1\nbob,/cart,2\n");
    write("in/sub/b.jsonl", "{\"user\":\"eve\",\"page\":\"/help\",\"n\":3}\n");
    create(cluster, new Model());
    users = dictionary;
    run("load", "in", "--column", "user", "--out", "once").succeeded();
    create(cluster, new Model());
    pages = dictionary;
    run("load", "once", "--column", "page", "--id", "p", "--out", "twice").succeeded();
  }

  private Result decode(String from, String path, String column) throws Exception {
    return cli.run("decode", from, path, "--column", column, "--values-only", "--out", "-");
  }

  private void assertOnlyDecodes(String right, String wrong, String path, String column)
      throws Exception {
    decode(right, path, column).succeeded();
    decode(wrong, path, column).failed(1, "different dictionary: " + right);
  }

  @Test
  void eachColumnIsDecodedOnlyByItsOwnDictionary() throws Exception {
    assertThat(decode(users, "twice/a.csv", "user_code").succeeded().out())
        .isEqualTo("user_code_value\nann\nbob\n");
    assertOnlyDecodes(users, pages, "twice/sub/b.jsonl", "user_code");
    assertOnlyDecodes(pages, users, "twice/a.csv", "page_code");
    decode(users, "twice/a.csv", "n").failed(1, "does not hold codes", "user_code");
  }

  @Test
  void aColumnThatIsOnlyNamedAsCodesAreIsSuspect() throws Exception {
    write("shops.csv", "page,zip_code\n/home,1\n");
    run("encode", "shops.csv", "--column", "page", "--out", "shops").succeeded();
    decode(pages, "shops", "zip_code").failed(1, "not known to hold", "page_code", "--as-is");
    cli.run("bitmap", "shops", "--column", "zip_code", "--out", "b").failed(1, "not known to hold");
    cli.run("bitmap", "shops", "--column", "zip_code", "--exact", "--out", "b").succeeded();
  }

  @Test
  void bitmapsTakeTheirColumnsDictionary() throws Exception {
    cli.run("bitmap", "once", "--column", "user_code", "--out", "early").succeeded();
    cli.run("bitmap", "twice", "--column", "user_code", "--out", "late").succeeded();
    cli.run("bitmap", "twice", "--column", "page_code", "--out", "pages").succeeded();

    assertThat(cli.run("count", "early", "late").succeeded().out()).isEqualTo("3\n");
    cli.run("count", "late", "pages").failed(1, "different dictionaries");
    cli.run("bitmap", "once", "twice", "--column", "user_code", "--out", "both").succeeded();
    cli.run("decode", pages, "late", "--out", "-").failed(1, "different dictionary");
    cli.run("decode", users, "late", "--to", "parquet", "--out", "members").succeeded();
    cli.run("decode", pages, "members", "--column", "code", "--out", "x")
        .failed(1, "different dictionary: " + users);
  }

  @Test
  void decodingExportingAndRerunningKeepTrack() throws Exception {
    run("decode", "twice", "--column", "page_code", "--out", "thrice").succeeded();
    assertOnlyDecodes(users, pages, "thrice/a.csv", "user_code");

    run("export", "--format", "csv", "--out", "export").succeeded();
    assertOnlyDecodes(pages, users, "export", "code");

    run("load", "once", "--column", "page", "--id", "p", "--out", "twice").succeeded();
    assertOnlyDecodes(users, pages, "twice/sub/b.jsonl", "user_code");
  }

  @Test
  void aFileWithNoRowsOrColumnsBelongsToNoDictionary() throws Exception {
    write("in/empty.csv", "");
    cli.run("load", users, "in", "--column", "user", "--out", "first").succeeded();
    run("load", "first", "--column", "page", "--out", "second").succeeded();
    cli.run("bitmap", "second", "--column", "user_code", "--out", "b").succeeded();
  }

  @Test
  void aSecondLoadDoesNotHideWhatTheFirstLacks() throws Exception {
    Files.delete(folder.resolve("once/a.csv"));
    run("load", "once", "--column", "page", "--out", "y").failed(1, "incomplete", "a.csv");
    run("encode", "once", "--column", "page", "--out", "x").failed(1, "incomplete", "a.csv");
    run("encode", "once", "--column", "page", "--out", "x", "--allow-incomplete").succeeded();
  }

  @Test
  void aLinkInAFilesPlaceIsStillKnown() throws Exception {
    Path file = folder.resolve("twice/a.csv");
    Files.createSymbolicLink(file, Files.move(file, folder.resolve("cached.csv")));
    cli.run("decode", pages, "twice", "--column", "user_code", "--out", "x")
        .failed(1, "different dictionary");
    Files.delete(folder.resolve("twice/sub/b.jsonl"));
    cli.run("decode", pages, "twice", "--column", "user_code", "--allow-incomplete", "--out", "x")
        .failed(1, "different dictionary");
  }
}
