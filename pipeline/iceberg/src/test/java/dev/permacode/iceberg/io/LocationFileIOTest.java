package dev.permacode.iceberg.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import dev.permacode.testkit.Minio;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocationFileIOTest {
  private final LocationFileIO io = new LocationFileIO(Map.of());

  private void write(String path, byte[] bytes) throws IOException {
    try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
      out.write(bytes);
    }
  }

  private void writeAndRead(String written, String read) throws IOException {
    byte[] bytes = new byte[600_000];
    new Random(1).nextBytes(bytes);
    InputFile file = io.newInputFile(read);
    assertThat(file.exists()).isFalse();
    write(written, bytes);
    write(written, bytes);
    assertThatThrownBy(() -> write(written, new byte[bytes.length]))
        .isInstanceOf(FileAlreadyExistsException.class);

    assertThat(file.location()).isEqualTo(read);
    assertThat(file.getLength()).isEqualTo(bytes.length);
    try (SeekableInputStream in = file.newStream()) {
      in.seek(300_000);
      assertThat(in.read()).isEqualTo(Byte.toUnsignedInt(bytes[300_000]));
      assertThat(in.getPos()).isEqualTo(300_001);
      in.seek(7);
      assertThat(in.readAllBytes()).isEqualTo(Arrays.copyOfRange(bytes, 7, bytes.length));
      assertThat(in.read()).isEqualTo(-1);
    }
    io.deleteFile(read);
    assertThatThrownBy(file::newStream).isInstanceOf(NotFoundException.class);
  }

  @Test
  void localPathsAreTakenAsTheyAreWritten(@TempDir Path folder) throws IOException {
    String path = folder + "/new/day=a%2Fb c+d/file";
    for (String scheme : List.of("file:", "file://", "file://localhost")) {
      writeAndRead(scheme + path, path);
    }
    assertThat(Path.of(path).getParent()).isEmptyDirectory();
  }

  @Test
  void s3aIsS3() throws Exception {
    String path = Minio.shared().newBucket() + "/day=a%2Fb c+d/file";
    writeAndRead("s3a://" + path, "s3://" + path);
  }

  @Test
  void pathsThatWouldLeadElsewhereAreRefused() {
    for (String path : List.of("gs://b/a", "hdfs:/a", "file://host/a", "a/b", "s3://b/a//c")) {
      assertThatThrownBy(() -> io.locate(path))
          .isInstanceOf(PermacodeException.class)
          .hasMessageContaining(path);
    }
  }

  @Test
  void settingsThatCannotBeHonouredAreRefused() {
    for (String key : List.of("s3.sse.type", "client.assume-role.arn", "s3.access-key-id")) {
      assertThatThrownBy(() -> new LocationFileIO(Map.of(key, "kms")).locate("s3://b/a"))
          .isInstanceOf(PermacodeException.class)
          .hasMessageContaining(key);
    }
  }

  @Test
  void renewedKeysLeaveNoThreadsBehind() throws Exception {
    String path = "s3://" + Minio.shared().newBucket() + "/file";
    write(path, new byte[1]);
    int before = Thread.getAllStackTraces().size();
    for (int i = 0; i < 30; i++) {
      var renewed =
          new LocationFileIO(Map.of("s3.access-key-id", "id", "s3.secret-access-key", "" + i));
      assertThatThrownBy(renewed.newInputFile(path)::getLength)
          .hasMessageContaining("refuses these keys");
    }
    assertThat(Thread.getAllStackTraces()).hasSizeLessThan(before + 15);
  }
}
