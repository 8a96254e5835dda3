package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** pyarrow gives a joined table its first part's mark, and may be our output's creator too. */
@EnabledIfEnvironmentVariable(named = "PERMACODE_PYTHON", matches = ".+")
final class CopiedMarksTest extends Workbench {
  private static final String COPIED = "has copied the mark";

  private void python(String script) throws Exception {
    cli.launchedBy(System.getenv("PERMACODE_PYTHON"))
        .run("-c", "import hashlib, pyarrow as pa, pyarrow.parquet as pq\n" + script)
        .succeeded();
  }

  /** Each dictionary has one value, with the code 1. Ours is the later. */
  private void loadBoth(TestCluster cluster) throws Exception {
    cli = cluster.cli(folder);
    python(
        """
        for id in "ann", "phone":
            pq.write_table(pa.table({"id": [id, None], "n": ["ann"] * 2}), id + ".parquet")
        """);
    create(cluster, new Model());
    run("load", "phone.parquet", "--column=id", "--out=theirs").succeeded();
    create(cluster, new Model());
    run("load", "ann.parquet", "--column=id", "--out=ours").succeeded();
  }

  private Cli.Result decode(String file, String... options) throws Exception {
    return run("decode", file, "--column=id_code", "--out=values/" + file, List.of(options));
  }

  private Cli.Result bitmap(String file, String... options) throws Exception {
    return cli.run("bitmap", file, "--column=id_code", "--out=sets/" + file, List.of(options));
  }

  @Test
  void aCopyPassesOnlyCodesThatHaveTheirValuesBesideThem(TestCluster cluster) throws Exception {
    loadBoth(cluster);
    Files.copy(folder.resolve("ours/ann.parquet"), folder.resolve("moved.parquet"));
    python(
        """
        ours, theirs = pq.read_table("ours"), pq.read_table("theirs")
        pq.write_table(pa.concat_tables([ours, ours]), "sound.parquet")
        pq.write_table(pa.concat_tables([ours, theirs]), "wrong.parquet")
        pq.write_table(pa.concat_tables([ours, theirs]).drop(["id"]), "alone.parquet")
        blank = pa.concat_tables([ours, theirs.drop(["id"])], promote_options="default")
        pq.write_table(blank, "blank.parquet")
        like_ours = {"use_dictionary": False, "compression": "zstd"}
        pq.write_table(pa.concat_tables([ours[:0], theirs]).drop(["id"]), "plain.parquet", **like_ours)
        """);
    bitmap("moved.parquet").succeeded();
    decode("sound.parquet").succeeded();
    decode("wrong.parquet").failed(1, "row 3");
    decode("blank.parquet").failed(1, "row 3");
    decode("plain.parquet").failed(1, COPIED);
    decode("alone.parquet").failed(1, COPIED, "--assume-same");
    decode("alone.parquet", "--assume-same").succeeded();

    bitmap("sound.parquet").failed(1, COPIED, "permacode mark");
    run("mark", "sound.parquet", "--column=id", "--out=marked").succeeded();
    Files.copy(folder.resolve("marked/sound.parquet"), folder.resolve("marked.parquet"));
    bitmap("marked.parquet").succeeded();

    // An output keeps the copied mark, and its manifest must not vouch for that.
    run("encode", "alone.parquet", "--column=n", "--out=wider").succeeded();
    decode("wider").failed(1, COPIED);
    cli.run("bitmap", "wider", "--column=n_code", "--by=id_code", "--out=by").failed(1, COPIED);
  }

  @Test
  void orThoseThatPythonsSealFits(TestCluster cluster) throws Exception {
    loadBoth(cluster);
    python(
        """
        codes = pq.read_table("ours").select(["id_code"])
        seal = hashlib.sha256(bytes([1] + [0] * 15)).hexdigest()[:32] + ":"
        codes = codes.replace_schema_metadata(codes.schema.metadata | {"permacode.seal.id_code": seal})
        pq.write_table(codes, "whole.parquet", row_group_size=1)
        pq.write_table(pa.concat_tables([codes, codes]), "twice.parquet")
        """);
    decode("whole.parquet").succeeded();
    bitmap("whole.parquet").succeeded();
    decode("twice.parquet").failed(1, COPIED);
  }

  @Test
  void anEarlierReleasesOwnFilesNeedNoSeal() throws Exception {
    cli = Cli.in(folder);
    Path stored = Cli.CHECKOUT.resolve("cli/src/test/stored");
    Files.copy(
        stored.resolve("format-3-0.4.0/outputs/jobs/parquet/part-00000.parquet"),
        folder.resolve("codes.parquet"));
    Files.copy(
        stored.resolve("format-5/outputs/days/bitmaps-00000.parquet"),
        folder.resolve("table.parquet"));
    python("pq.write_table(pq.read_table('table.parquet'), 'copy.parquet')");

    cli.run("bitmap", "codes.parquet", "--column=code", "--out=sets").succeeded();
    String count = cli.run("count", "table.parquet").succeeded().out();
    cli.run("count", "copy.parquet").failed(1, COPIED);
    assertThat(cli.run("count", "copy.parquet", "--assume-same").succeeded().out())
        .isEqualTo(count);
  }
}
