package dev.permacode.iceberg.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogSettingsTest {
  private static final String SPARK_DEFAULTS =
      """
      spark.sql.catalog.lake.uri        https://lake.example/api
      # The rest is as Spark's own file has it.
      spark.sql.catalog.lake            org.apache.iceberg.spark.SparkCatalog
      spark.sql.catalog.lake.type=rest
      spark.sql.catalog.lake.warehouse = entrepôt
      spark.sql.catalog.old.type        hive
      spark.executor.memory             4g
      """;

  @TempDir Path folder;

  private CatalogSettings find(byte[] file, Map<String, String> environment) throws IOException {
    Files.write(folder.resolve("catalogs"), file);
    return CatalogSettings.find("lake", Path.of("catalogs"), environment, folder);
  }

  private CatalogSettings find(String file, Map<String, String> environment) throws IOException {
    return find(file.getBytes(UTF_8), environment);
  }

  private Map<String, String> fromVariables(String uri) {
    Map<String, String> environment =
        Map.of("PYICEBERG_CATALOG__LAKE__URI", uri, "PYICEBERG_CATALOG__LAKE__WAREHOUSE", "wh");
    return CatalogSettings.find("lake", null, environment, folder).values();
  }

  @Test
  void readsSparksFileAndAsksForVendedKeys() throws IOException {
    CatalogSettings settings = find(SPARK_DEFAULTS, Map.of());
    assertThat(settings.values())
        .isEqualTo(
            Map.of(
                "type", "rest",
                "uri", "https://lake.example/api",
                "warehouse", "entrepôt",
                "header.X-Iceberg-Access-Delegation", "vended-credentials"));
    assertThat(settings)
        .hasToString("lake")
        .isEqualTo(
            CatalogSettings.find("lake", null, Map.of("PERMACODE_CATALOGS", "catalogs"), folder))
        .isNotEqualTo(find(SPARK_DEFAULTS + "spark.sql.catalog.lake.token=t", Map.of()));
  }

  @Test
  void aFileAsEditorsSaveItIsTheSame() throws IOException {
    CatalogSettings clean = find(SPARK_DEFAULTS, Map.of());
    String windows = "\uFEFF" + SPARK_DEFAULTS.replace("\n", " \t\r\n");
    for (byte[] saved :
        List.of(
            windows.getBytes(UTF_8),
            windows.getBytes(UTF_16LE),
            windows.getBytes(UTF_16BE),
            SPARK_DEFAULTS.replace('\n', '\r').strip().getBytes(UTF_8))) {
      assertThat(find(saved, Map.of())).isEqualTo(clean);
    }
    assertThatThrownBy(() -> find(SPARK_DEFAULTS.getBytes(ISO_8859_1), Map.of()))
        .hasMessageContaining("not in UTF-8");
    assertThatThrownBy(() -> find("a=C:\\users", Map.of())).hasMessageContaining("backslash");
    assertThatThrownBy(() -> CatalogSettings.find("lake", Path.of("absent"), Map.of(), folder))
        .hasMessageContaining("absent: no such");
  }

  @Test
  void readsPyicebergsVariables() {
    Map<String, String> environment =
        Map.of(
            "PYICEBERG_CATALOG__MY_LAKE__URI", "http://lake.example",
            "PYICEBERG_CATALOG__MY_LAKE__S3__ACCESS_KEY_ID", "id",
            "PYICEBERG_CATALOG__MY_LAKE__HEADER__X_ICEBERG_ACCESS_DELEGATION", "none",
            "PYICEBERG_CATALOG__OTHER__TOKEN", "other's");
    assertThat(CatalogSettings.find("my_lake", null, environment, folder).values())
        .isEqualTo(
            Map.of(
                "uri", "http://lake.example",
                "s3.access-key-id", "id",
                "header.x-iceberg-access-delegation", "none"));
  }

  @Test
  void aTokenForAnotherAddressIsNotSentToTheFiles() throws IOException {
    String token = "PYICEBERG_CATALOG__LAKE__TOKEN";
    assertThat(find(SPARK_DEFAULTS, Map.of(token, "t")).values()).containsEntry("token", "t");
    assertThat(find(SPARK_DEFAULTS, Map.of(token, "t", "PYICEBERG_CATALOG__LAKE__URI", "http://b")))
        .isEqualTo(find(SPARK_DEFAULTS, Map.of()));
  }

  @Test
  void valuesMayComeFromTheCallersEnvironment() throws IOException {
    String file =
        SPARK_DEFAULTS
            + "spark.sql.catalog.lake.token=env:A\nspark.sql.catalog.lake.credential=me:${env:B}";
    assertThat(find(file, Map.of("A", "$1", "B", "b")).values())
        .containsEntry("token", "$1")
        .containsEntry("credential", "me:b");
    assertThatThrownBy(() -> find(file, Map.of("A", "a")))
        .hasMessageContaining("from B, which is not set");
  }

  @Test
  void hadoopsS3SettingsServeACatalogThatHasNone() throws IOException {
    String file =
        SPARK_DEFAULTS
            + "spark.hadoop.fs.s3a.endpoint s3.example:9000\nspark.hadoop.fs.s3a.access.key id\n";
    assertThat(find(file, Map.of()).values())
        .containsEntry("s3.endpoint", "https://s3.example:9000")
        .containsEntry("s3.access-key-id", "id");
    assertThat(find(file + "spark.sql.catalog.lake.s3.endpoint=http://b", Map.of()).values())
        .doesNotContainKey("s3.access-key-id");
  }

  @Test
  void databasesAreNamedAsJdbcOrPyicebergNamesThem() {
    assertThat(fromVariables("sqlite:///c.db"))
        .isEqualTo(Map.of("uri", "jdbc:sqlite:" + folder + "/c.db", "warehouse", folder + "/wh"))
        .isEqualTo(fromVariables("jdbc:sqlite:c.db"))
        .isEqualTo(fromVariables("sqlite:///" + folder + "/c.db"));
    assertThat(fromVariables("postgresql+psycopg2://me:p%40s+s%@db:5433/lake?sslmode=require"))
        .containsEntry("uri", "jdbc:postgresql://db:5433/lake")
        .containsEntry("jdbc.user", "me")
        .containsEntry("jdbc.password", "p@s+s%")
        .containsEntry("jdbc.sslmode", "require")
        .isEqualTo(
            fromVariables(
                "jdbc:postgresql://db:5433/lake?user=me&password=p@s%2Bs%25&sslmode=require"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "other.uri=http://a|No catalog is called lake (the settings have other)",
        "lake.type=rest|PYICEBERG_CATALOG__LAKE__URI",
        "lake.type=glue|of the type glue. Only rest and jdbc",
        "lake.uri=jdbc:sqlite:c.db|has no warehouse",
        "lake.uri=jdbc:mysql://db/a;password=hunter2|jdbc:postgresql://HOST/DATABASE",
        "lake.uri=https://me:hunter2@lake.example|in the setting credential"
      })
  void badSettingsAreNamedWithoutTheirSecrets(String line, String message) {
    assertThatThrownBy(() -> find("spark.sql.catalog." + line, Map.of()))
        .isInstanceOf(PermacodeException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("hunter2");
  }
}
