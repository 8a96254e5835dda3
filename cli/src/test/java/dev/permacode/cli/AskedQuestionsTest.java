package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A question about tables of bitmaps is answered as it was asked, or refused. */
final class AskedQuestionsTest extends Workbench {
  @BeforeEach
  void needNoCluster() {
    cli = Cli.in(folder);
  }

  /** Sums up the rows by every column but the last, which has their codes. */
  private void table(String out, String header, String... rows) throws Exception {
    cli.run(
            "bitmap",
            write("rows/" + out + "/a.csv", header + "\n" + String.join("\n", rows) + "\n"),
            "--column=code",
            Stream.of(header.split(","))
                .filter(it -> !it.equals("code"))
                .map(it -> "--by=" + it)
                .toList(),
            "--table",
            "--out=" + out)
        .succeeded();
  }

  private Result count(String words) throws Exception {
    return cli.run("count", Stream.of(words.split(" ")).toList());
  }

  private void assertCounts(String words, String... lines) throws Exception {
    assertThat(count(words).succeeded().out().lines()).containsExactly(lines);
  }

  @Test
  void anotherRegionsTableDoesNotMeetARequirement() throws Exception {
    table("t/region=eu/dt=2026-09-01", "code", "1", "2");
    table("t/region=us/dt=2026-09-01", "code", "3");
    table("t/region=us/dt=2026-09-02", "code", "2");
    String days = "t --require=dt=2026-09-01..2026-09-02 ";
    String sets = days + "--set=a:region=eu --set=b:region=us --of=a-b";
    count(days + "--where=region=eu").failed(1, "of region=eu", "dt=2026-09-02");
    count(days + "--where=region!=us").failed(1, "that the conditions allow", "dt=2026-09-02");
    count(days + "--by=region").failed(1, "of region=eu");
    count(sets).failed(1, "of region=eu");
    cli.run("count", "t", "--require=dt=2026-09-01..2026-09-02", "--where=region in (eu, us)")
        .failed(1, "of region=eu");
    assertCounts(sets + " --set=a:dt<2026-09-02", "1");

    table("t/region=eu/dt=2026-09-02", "code");
    assertCounts(days + "--by=region", "eu\t2", "us\t2");
  }

  @Test
  void aMonthNeedsOnlyItsOwnDays() throws Exception {
    table("t/month=8/dt=2026-08-31", "code", "1");
    table("t/month=9/dt=2026-09-01", "code", "2");
    assertCounts("t --require=dt=2026-08-31..2026-09-01 --by=month", "8\t1", "9\t1");
  }

  @Test
  void aTimeInsideAPeriodIsRefused() throws Exception {
    table(
        "t",
        "ts_month,dt,at,code",
        "2026-01-01,2026-01-05,2026-01-05 00:00:00,1",
        "2026-01-01,2026-01-05,2026-01-05 07:00:00,2",
        "2026-01-01,2026-01-06,2026-01-06 00:00:00,3");
    count("t --where=dt>=2026-01-05T00:00-05:00").failed(1, "inside the day", "2026-01-05 00:00");
    count("t --where=dt=2026-01-05T00:00-05:00").failed(1, "inside the day");
    count("t --where=at<2026-01-05T13:00+05:30").failed(1, "inside the hour");
    count("t --where=ts_month<2026-01-06").failed(1, "inside the month");
    count("t --where=at=2026-01-05 --as=at=time").failed(1, "at>=2026-01-05 and at<2026-01-06");
    count("t --require=at=2026-01-05T12:30..2026-01-05T13:30").failed(2, "whole hours in UTC");
    count("t --require=dt=2026-01-05T00:00").failed(1, "inside the day");

    assertCounts("t --where=at>=2026-01-05 --where=at<2026-01-06", "2");
    assertCounts("t --where=at>=2026-01-05T00:00-05:00", "2");
    assertCounts("t --where=dt<=2026-01-05T23:59:59", "2");
    assertCounts("t --where=ts_month<=2026-01-31", "3");
    assertCounts("t --require=at=2026-01-05T07:00..2026-01-05T07:59", "1");
  }

  @Test
  void aYearOfFiveDigitsIsALaterTime() throws Exception {
    table("t", "dt,code", "2026-01-01,1", "2026-01-02,2", "+57971-02-25,3", "-0001-01-01,4");
    assertCounts("t --where=dt>=2026-01-02 --where=dt<2026-02-01", "1");
    assertCounts("t --where=dt>=2026-01-02", "2");
    assertCounts("t --require=dt=2026-01-01..2026-01-02", "2");
  }

  @Test
  void groupsThatFollowTheSetsColumnNeedASpan() throws Exception {
    table("t/dt=2026-01-05", "day,campaign,code", "mon,mail,1", "mon,video,2");
    table("t/dt=2026-01-06", "day,campaign,code", "tue,mail,1");
    String curve = "t --set=a:dt=2026-01-05 --set=b:dt>2026-01-05 --of=a&b ";
    count(curve + "--by=day").failed(1, "day follows from dt", "--span NAME:day");
    assertCounts(curve + "--by=day --span=a:day", "tue\t1");
    assertCounts(curve + "--by=campaign", "mail\t1", "video\t0");
  }
}
