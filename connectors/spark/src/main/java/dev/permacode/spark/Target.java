package dev.permacode.spark;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.values.Reading;
import dev.permacode.spark.plan.Catalyst;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/**
 * How the driver and the executors reach a dictionary. The credential travels only inside tasks,
 * never in a setting or a plan, which Spark would show and log.
 *
 * @param credential empty for none
 * @param memoryBytes for one load on one executor; 0 for a share of its heap
 */
record Target(
    String cluster, byte[] credential, Duration timeout, long memoryBytes, String name, long id)
    implements Serializable {

  /** Spark leaves two fifths of the heap to user code. */
  private static final int HEAP_DIVISOR = 3;

  private static final int LEAST_MEMORY_BYTES = 256 << 10;

  /** Clients cache connections and where shards are, so they last as long as the process. */
  private static final Map<List<Object>, Dictionary> OPEN = new ConcurrentHashMap<>();

  static Target of(SparkSession spark, String name) {
    if (SparkEnv.get() == null) {
      throw PermacodeException.invalid(
          "Permacode needs a running classic session, not Spark Connect.");
    }
    String cluster = setting(spark, "cluster", environment("PERMACODE_CLUSTER"));
    if (cluster.isEmpty()) {
      throw PermacodeException.invalid(
          "Say where the cluster is: set spark.permacode.cluster, or PERMACODE_CLUSTER on the"
              + " driver, to HOST:PORT[,...].");
    }
    String file = setting(spark, "credential", environment("PERMACODE_CREDENTIAL"));
    byte[] credential = file.isEmpty() ? new byte[0] : Credential.read(Path.of(file)).toBytes();
    if (credential.length > 0 && !isOn(spark, "sendKeyUnencrypted")) {
      requireEncryption(SparkEnv.get().conf());
    }
    Duration timeout = timeout(setting(spark, "timeout", "60s"));
    long memory = JavaUtils.byteStringAsBytes(setting(spark, "memory", "0"));
    if (memory != 0 && memory < LEAST_MEMORY_BYTES) {
      throw PermacodeException.invalid(
          "spark.permacode.memory is only " + memory + " bytes. Give it a unit, as in 4g.");
    }
    try (Permacode client =
        new Target(cluster, credential, timeout, memory, name, 0).connect(false)) {
      return new Target(cluster, credential, timeout, memory, name, client.dictionary(name).id());
    }
  }

  /** Spark must see two calls in one query as equal, and a record compares arrays by identity. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Target that && parts().equals(that.parts());
  }

  @Override
  public int hashCode() {
    return parts().hashCode();
  }

  private List<Object> parts() {
    return List.of(cluster, ByteBuffer.wrap(credential), timeout, memoryBytes, name, id);
  }

  private static String setting(SparkSession spark, String name, String otherwise) {
    return spark.conf().get("spark.permacode." + name, otherwise).strip();
  }

  /** How values are read unless a call says otherwise. */
  static Reading reading(SparkSession spark) {
    return Reading.DEFAULT.withExact(isOn(spark, "exact"));
  }

  static boolean assumesSame(SparkSession spark) {
    return isOn(spark, "assumeSame");
  }

  private static boolean isOn(SparkSession spark, String name) {
    String value = setting(spark, name, "false");
    if (!value.matches("(?i)true|false")) {
      throw PermacodeException.invalid(
          "spark.permacode." + name + " is true or false, not '" + value + "'.");
    }
    return Boolean.parseBoolean(value);
  }

  /** Refuses an application whose tasks, and so the key in them, cross a network in the clear. */
  static void requireEncryption(SparkConf spark) {
    Predicate<String> on = name -> spark.getBoolean("spark." + name, false);
    boolean byOwnCipher =
        on.test("authenticate")
            && (on.test("network.crypto.enabled") || on.test("authenticate.enableSaslEncryption"));
    boolean byTls = !Catalyst.SPARK_3 && on.test("ssl.rpc.enabled");
    if (!byOwnCipher && !byTls && !spark.get("spark.master").matches("local(\\[.*])?")) {
      throw PermacodeException.invalid(
          "Spark would send the credential's key to its executors unencrypted. Turn on"
              + " spark.authenticate and spark.network.crypto.enabled. If nobody else can read"
              + " that network, set spark.permacode.sendKeyUnencrypted to true.");
    }
  }

  /** A bare number is of seconds. */
  static Duration timeout(String text) {
    long millis = JavaUtils.timeStringAsMs(text.matches("\\d+") ? text + "s" : text);
    if (millis <= 0) {
      throw PermacodeException.invalid("spark.permacode.timeout must be 1ms or more.");
    }
    return Duration.ofMillis(millis);
  }

  private static String environment(String name) {
    return System.getenv().getOrDefault(name, "");
  }

  /** With all of this process's memory and cores. */
  Dictionary dictionary() {
    return open(false);
  }

  /** For a new load or snapshot, which fails once the dictionary has lost its name. */
  Dictionary stillNamed() {
    return dictionary().whileNamed(name);
  }

  /** With the memory and the core of one task. */
  Dictionary dictionaryForTask() {
    return open(true);
  }

  /** The version that the driver chose, unless the cluster has gone on to another history since. */
  Snapshot snapshotForTask(Mark mark) {
    Snapshot snapshot = dictionaryForTask().at(mark.version());
    snapshot.checkMark(mark, "this frame");
    return snapshot;
  }

  private Dictionary open(boolean forTask) {
    List<Object> key = List.of(parts(), forTask, spillFolder());
    return OPEN.computeIfAbsent(key, absent -> openAnew(forTask));
  }

  private Dictionary openAnew(boolean forTask) {
    Permacode client = connect(forTask);
    try {
      return client.fixedAt(client.context().describe(id)).whileNamed("");
    } catch (RuntimeException e) {
      client.close();
      if (e instanceof PermacodeException failure
          && failure.kind() == PermacodeException.Kind.NOT_FOUND) {
        throw new PermacodeException(
            failure.kind(),
            "From here, %s lacks the '%s' that the driver opened. Unless it was dropped, use addresses that mean the same on every machine."
                .formatted(cluster, name),
            e);
      }
      throw e;
    }
  }

  private Permacode connect(boolean forTask) {
    Runtime runtime = Runtime.getRuntime();
    int cores = SparkEnv.get().conf().getInt("spark.executor.cores", runtime.availableProcessors());
    long memory = memoryBytes > 0 ? memoryBytes : runtime.maxMemory() / HEAP_DIVISOR;
    return Permacode.connect(
        Address.parseList(cluster),
        ClientOptions.defaults()
            .withCredential(credential.length == 0 ? null : Credential.fromBytes(credential))
            .withTimeout(timeout)
            .withCores(cores)
            .withMemoryBytes(forTask ? memory / cores : memory)
            .withSpillFolder(spillFolder()));
  }

  private static Path spillFolder() {
    return SparkEnv.get().blockManager().diskBlockManager().localDirs()[0].toPath();
  }
}
