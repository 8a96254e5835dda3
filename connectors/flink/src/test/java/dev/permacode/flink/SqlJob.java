package dev.permacode.flink;

import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/** A job that knows nothing of the connector. It takes a cluster, and a query to print. */
public final class SqlJob {
  private SqlJob() {}

  public static void main(String[] arguments) {
    TableEnvironment flink = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    flink.getConfig().set("pipeline.global-job-parameters.permacode.cluster", arguments[0]);
    flink.executeSql(
        "CREATE TEMPORARY FUNCTION permacode_assign AS 'dev.permacode.flink.AssignFunction'");
    flink.executeSql(arguments[1]).collect().forEachRemaining(System.out::println);
  }
}
