package dev.permacode.spark;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.permacode.testkit.ClickHouse;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.RandomCounts;
import dev.permacode.testkit.RandomCounts.Question;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The same random questions go to sets of raw strings, the command, Spark SQL and ClickHouse. */
class CountChecks extends Checks {
  @TempDir Path folder;

  @Test
  void allGiveTheSameAnswers() throws Exception {
    RandomCounts counts = new RandomCounts(folder, plain.name(), this::command);
    counts.checkTheCommand();
    counts.check(this::ofSpark);
    assumeTrue(ClickHouse.isInstalled(), ".ci/run installs ClickHouse");
    counts.check(this::ofClickHouse);
  }

  private List<String> ofSpark(Question question) {
    return spark.sql(question.inSql("parquet.`" + folder + "/tables/*`")).collectAsList().stream()
        .map(row -> row.mkString("\t"))
        .toList();
  }

  private List<String> ofClickHouse(Question question) throws Exception {
    String recipe = Page.read("docs/sql.md").section("ClickHouse").examples("sql").get(0);
    String set =
        "groupBitmapMergeStateIf(concat(header, bitmap)::AggregateFunction(groupBitmap, UInt64), %s)";
    String count =
        "bitmapCardinality(%s(%s, %s))".formatted(question.operator().inClickHouse(), set, set);
    String table =
        "file('tables/*/*.parquet', Parquet, 'day Int32, campaign Int32, site Int32, bitmap String')";
    String header = recipe.substring(0, recipe.indexOf("SELECT"));
    return ClickHouse.query(folder, header + question.inSql(count, table))
        .succeeded()
        .out()
        .lines()
        .toList();
  }
}
