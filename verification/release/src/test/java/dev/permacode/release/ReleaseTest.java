package dev.permacode.release;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.Jdk;
import dev.permacode.testkit.Minio;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive, read-only in a folder with spaces in its name, and run through a link. */
final class ReleaseTest {
  private static final String NAME = "permacode-0.7.0";

  /** With this flag the JVM refuses to start without a valid cache of classes. */
  private static final String NEED_CACHE = "-XX:AOTMode=on";

  @TempDir static Path folder;
  private static Path built;
  private static Path home;
  private static Cli cli;
  private static String address;

  @BeforeAll
  static void buildUnpackAndStart() throws Exception {
    built = folder.resolve("the release");
    Cli.in(folder).launchedBy(Cli.CHECKOUT.resolve("bin/release")).run("the release").succeeded();
    Cli.in(built).launchedBy("sha256sum").run("--check", "SHA256SUMS").succeeded();
    Page.read("docs/installing.md").runShell(Cli.in(built).launchedBy("/nowhere/permacode"));
    home = built.resolve(NAME);
    tool("chmod", "-R", "a-w", home);

    Path links = Files.createDirectory(folder.resolve("links"));
    cli =
        commandAt(
            Files.createSymbolicLink(links.resolve("permacode"), home.resolve("bin/permacode")));
    // A voter and a small node have a cache each.
    cli.with("PERMACODE_JAVA_OPTS", NEED_CACHE)
        .run(
            "cluster",
            "start",
            "--dir",
            "cluster",
            "--nodes",
            4,
            "--node-memory",
            "192m",
            "--base-port",
            TestCluster.ports())
        .succeeded();
    address = Files.readString(folder.resolve("cluster/address")).strip();
    cli = cli.with("PERMACODE_CLUSTER", address);
  }

  @AfterAll
  static void stop() throws Exception {
    if (Files.exists(folder.resolve("cluster/address"))) {
      cli.run("cluster", "stop", "--dir", "cluster").succeeded();
    }
  }

  private static Cli commandAt(Path launcher) {
    return Cli.in(folder).launchedBy(launcher).with("XDG_CACHE_HOME", folder.resolve("cache"));
  }

  private static String tool(Object... words) throws Exception {
    return Cli.in(folder).launchedBy(words).run().succeeded().out();
  }

  @Test
  void itRunsTheMainJobFromItsCachesAndWritesNothingInItsFolder() throws Exception {
    Cli strict = cli.with("PERMACODE_JAVA_OPTS", NEED_CACHE);
    Page.read("docs/counts.md").runShell(strict);
    strict.run("export", "visitor_id", "--out", "table").succeeded();
    assertThat(
            strict
                .run("load", "visitor_id", "table", "--column", "value", "--out", "again", "--json")
                .json()
                .get("rows")
                .asInt())
        .isEqualTo(3);
    assertThat(classSources(cli))
        .contains("dev.permacode.cli.Main source: shared objects file")
        .doesNotContain(Cli.CHECKOUT.toString());
    assertThat(tool("find", "-L", home, "-perm", "/222")).isEmpty();
  }

  @Test
  void itHasTheNoticesOfItsLibraries() throws Exception {
    assertThat(home.resolve("notices/THIRD-PARTY.txt"))
        .content()
        .contains("io.netty:netty-handler", "info.picocli", "software.amazon.awssdk:s3", "io.grpc")
        .doesNotContain("junit", "org.apache.spark");
    assertThat(tool("find", home.resolve("notices"), "-name", "NOTICE*"))
        .contains("commons-compress", "jackson-core", "sdk-core");
  }

  @Test
  void itRunsOnItsOwnJava() throws Exception {
    assertThat(cli.with("PERMACODE_JAVA_OPTS", "-XshowSettings:properties").run("--version").err())
        .contains("java.home = " + home + "/runtime-");
  }

  private static String classSources(Cli command) throws Exception {
    return command
        .with("PERMACODE_JAVA_OPTS", "-Xlog:class+load")
        .run("--version")
        .succeeded()
        .out();
  }

  @Test
  void warmUpMakesCachesForACopyThatCannotBeWrittenTo() throws Exception {
    Path copy = folder.resolve("copy");
    tool("cp", "-r", home, copy);
    Cli command = commandAt(copy.resolve("bin/permacode"));
    if (System.getProperty("user.name").equals("root")) {
      // Or root could write there all the same.
      command =
          command.launchedBy(
              "setpriv",
              "--bounding-set=-dac_override",
              "--inh-caps=-dac_override",
              command.program());
    }
    assertThat(classSources(command)).contains("dev.permacode.cli.Main source: file:");
    command.run("warm-up").succeeded();
    assertThat(classSources(command))
        .contains("dev.permacode.cli.Main source: shared objects file");
    assertThat(folder.resolve("cache/permacode")).isNotEmptyDirectory();
  }

  @Test
  void itWritesToS3FromItsCache() throws Exception {
    Minio minio = Minio.shared();
    String bucket = minio.newBucket();
    Files.writeString(folder.resolve("ids.txt"), "ann\n");
    cli.run("create", "in_s3").succeeded();
    String classes =
        Minio.reaching(minio.endpoint(), cli)
            .with("PERMACODE_JAVA_OPTS", NEED_CACHE + " -Xlog:class+load")
            .run("load", "in_s3", "ids.txt", "--out", "s3://" + bucket + "/out")
            .succeeded()
            .out();
    assertThat(classes.contains("services.s3.S3Client source: shared objects file")).isTrue();
    assertThat(minio.curl(bucket + "/out/ids.txt")).isEqualTo("1\n");
  }

  @Test
  void workersLoadSeveralColumnsFromAndToS3() throws Exception {
    Minio minio = Minio.shared();
    String bucket = minio.newBucket();
    String lake = "s3://" + bucket;
    Cli user = Minio.reaching(minio.endpoint(), cli);
    for (String name : List.of("hour_user", "hour_device", "hour_campaign")) {
      user.run("create", name).succeeded();
    }
    Path table =
        Files.writeString(
            folder.resolve("hour.csv"), "user_id,device_id,campaign\nann,phone,spring\n");
    for (String name : List.of("a.csv", "b.csv")) {
      minio.curl(bucket + "/events/hour%3D7/" + name, "-T", table);
    }

    try (Running worker = user.start("worker", "--root", lake, "--memory", "512m")) {
      Cli.waitUntil(() -> Files.readString(worker.err()).contains("Taking the cluster's work"));
      user.run(
              "load",
              "hour_user",
              lake + "/events/hour=7",
              "--column",
              "user_id",
              "--also",
              "hour_device=device_id",
              "--also",
              "hour_campaign=campaign",
              "--on-workers",
              "--out",
              lake + "/coded/hour=7")
          .succeeded();
      assertThat(worker.err()).content().contains("Reading");
    }
    assertThat(minio.curl(bucket + "/coded/hour%3D7/b.csv")).endsWith("\nann,phone,spring,1,1,1\n");
  }

  @Test
  void theGatewayStarts() throws Exception {
    int port = TestCluster.ports();
    try (Running gateway =
        cli.with("PERMACODE_JAVA_OPTS", NEED_CACHE)
            .start(
                "gateway",
                "--flight",
                "127.0.0.1:" + port,
                "--http",
                "127.0.0.1:" + (port + 1),
                "--memory",
                "512m")) {
      Cli.waitUntil(() -> Files.size(gateway.out()) > 0 || !gateway.process().isAlive());
      assertThat(gateway.out())
          .as(Files.readString(gateway.err()))
          .content()
          .contains("grpc://", "http://");
    }
  }

  @Test
  void aMavenProjectRunsTheClientsExamplesOnJava17() throws Exception {
    Path jdk = Jdk.home(17);
    Path project = folder.resolve("project");
    Path repository = project.resolve("repository");
    Page page = Page.read("docs/java-client.md").replacing("127.0.0.1:7400", address);
    Files.writeString(
        Files.createDirectories(project.resolve("src/main/java")).resolve("Example.java"),
        page.javaProgram(""));
    Files.write(
        project.resolve("pom.xml"),
        Page.read("docs/installing.md")
            .replacing("file:///opt/permacode/", home.toUri())
            .examples("xml"));
    Cli.in(Cli.CHECKOUT)
        .launchedBy("cp", "--parents")
        .run("mvnw", ".mvn/wrapper/maven-wrapper.properties", project)
        .succeeded();

    Cli.in(project)
        .with("JAVA_HOME", jdk)
        .launchedBy("./mvnw", "-B", "--strict-checksums")
        .run(
            // Plugins are read from the usual repository, and nothing is added to that.
            "-Dmaven.repo.local=" + repository,
            "-Dmaven.repo.local.tail=" + System.getProperty("localRepository"),
            "compile")
        .succeeded();
    cli.run("create", "user_id").succeeded();
    String jar = "dev/permacode/permacode-client-shaded/0.7.0/permacode-client-shaded-0.7.0.jar";
    page.check(
        "java",
        Cli.in(project)
            .launchedBy(jdk.resolve("bin/java"))
            .run("-cp", "target/classes:" + repository.resolve(jar), "Example"));
  }

  @Test
  void itHasSparksJarAndTheSystemdUnit() throws Exception {
    String name = "permacode-spark-0.7.0.jar";
    assertThat(home.resolve("spark").resolve(name)).hasSameBinaryContentAs(built.resolve(name));
    try (JarFile jar = new JarFile(built.resolve(name).toFile())) {
      assertThat(jar.stream().map(Object::toString))
          .contains(
              "permacode_spark.py",
              "dev/permacode/spark/SparkDictionary.class",
              "dev/permacode/client/Permacode.class")
          .noneMatch(entry -> entry.startsWith("io/netty/") || entry.startsWith("com/google/"));
    }
    assertThat(home.resolve("deploy/permacode.service"))
        .content()
        .contains("/opt/permacode/bin/permacode");
  }
}
