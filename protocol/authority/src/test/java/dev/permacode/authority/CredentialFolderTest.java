package dev.permacode.authority;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Pem;
import dev.permacode.core.security.Role;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialFolderTest {
  private static final Duration LIFE = Duration.ofDays(2);

  @TempDir Path temporary;
  private Path path;
  private CredentialFolder folder;

  @BeforeEach
  void init() throws IOException {
    path = temporary.resolve("keys");
    folder = new CredentialFolder(path);
    folder.init(List.of("*.db.example", "10.0.0.7"), LIFE);
  }

  private Credential read(String name) {
    return Credential.read(folder.file(name));
  }

  @Test
  void onlyTheOwnerCanReadAnything() throws IOException {
    folder.withdraw("read");
    try (Stream<Path> files = Files.walk(path)) {
      for (Path file : files.filter(each -> !each.endsWith(".lock")).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .endsWith("------");
      }
    }
  }

  @Test
  void eachRoleGetsACredentialAndOnlyANodesNamesHosts() throws Exception {
    for (Role role : Role.values()) {
      assertThat(read(role.toString()).role()).isEqualTo(role);
    }
    assertThat(read("node").certificate().getSubjectAlternativeNames().toString())
        .contains("*.db.example", "10.0.0.7", "localhost", "127.0.0.1");
    assertThat(read("admin").certificate().getSubjectAlternativeNames()).isNull();
  }

  @Test
  void mistakesAreRefusedAndChangeNothing() throws IOException {
    String before = Files.readString(folder.file("load"));
    assertThatThrownBy(() -> folder.init(List.of(), LIFE)).hasMessageContaining("not empty");
    assertThatThrownBy(() -> folder.issue("load", Role.READ, List.of(), LIFE))
        .hasMessageContaining("already");
    for (String name : List.of("", "../a", "a,OU=node", ".a", "a".repeat(65))) {
      assertThatThrownBy(() -> folder.issue(name, Role.READ, List.of(), LIFE))
          .hasMessageContaining("1 to 64");
    }
    assertThatThrownBy(() -> folder.issue("a", Role.NODE, List.of("db:7000"), LIFE))
        .hasMessageContaining("without a port");
    assertThatThrownBy(() -> folder.issue("a", Role.READ, List.of("db"), LIFE))
        .hasMessageContaining("Only a node's");
    assertThatThrownBy(() -> folder.withdraw("a")).hasMessageContaining("No credential called");
    assertThatThrownBy(() -> new CredentialFolder(temporary).withdraw("load"))
        .hasMessageContaining("credential init");
    assertThat(folder.list()).hasSize(4).noneMatch(CredentialFolder.Entry::withdrawn);
    assertThat(folder.file("load")).hasContent(before);
  }

  @Test
  void withdrawalsAddUpAndReachOldAndNewCredentials() throws IOException {
    Credential loader = read("load");
    String keptElsewhere = Files.readString(folder.file("node"));
    Files.delete(folder.file("load"));
    folder.withdraw("load");
    folder.withdraw("read");
    folder.withdraw("read");
    folder.issue("node-2", Role.NODE, List.of(), LIFE);
    String appended = keptElsewhere + Files.readString(folder.withdrawalsFile());
    for (Credential node :
        List.of(read("node"), read("node-2"), Credential.fromBytes(appended.getBytes(UTF_8)))) {
      for (Credential gone : List.of(loader, read("read"))) {
        assertThatThrownBy(() -> node.admit(gone.certificate())).hasMessageContaining("withdrawn");
      }
      assertThat(node.admit(read("admin").certificate()).role()).isEqualTo(Role.ADMIN);
      assertThat(Pem.WITHDRAWALS.read(new String(node.toBytes(), UTF_8))).hasSize(1);
    }
    assertThat(read("node").key()).isEqualTo(Credential.fromBytes(appended.getBytes(UTF_8)).key());
  }

  @Test
  void aListThatIsCutShortAnywhereIsRefused() throws IOException {
    String node = Files.readString(folder.file("node"));
    folder.withdraw("load");
    String list = Files.readString(folder.withdrawalsFile()).strip();
    for (int kept = 1; kept < list.length(); kept++) {
      byte[] cut = (node + list.substring(0, kept)).getBytes(UTF_8);
      assertThatThrownBy(() -> Credential.fromBytes(cut), "%d characters", kept)
          .hasMessageContaining("list of withdrawn credentials");
    }
  }

  @Test
  void noFlippedBitInAListLetsAWithdrawnCredentialIn() throws IOException {
    int start = Files.readString(folder.file("node")).length();
    Credential loader = read("load");
    folder.withdraw("load");
    byte[] whole = Files.readAllBytes(folder.file("node"));
    for (int at = start; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] = (byte) (damaged[at] ^ (1 << (at % Byte.SIZE)));
      assertThatThrownBy(
              () -> Credential.fromBytes(damaged).admit(loader.certificate()), "byte %d", at)
          .hasMessageContaining("withdrawn");
    }
  }

  @Test
  void anotherAuthoritysListIsRefused() throws IOException {
    CredentialFolder other = new CredentialFolder(temporary.resolve("other"));
    other.init(List.of(), LIFE);
    other.withdraw("load");
    String mixed =
        Files.readString(folder.file("node")) + Files.readString(other.withdrawalsFile());
    assertThatThrownBy(() -> Credential.fromBytes(mixed.getBytes(UTF_8)))
        .hasMessageContaining("another authority's");
  }

  @Test
  void aFileAsAnEditorSavesItIsTheSameCredential() throws IOException {
    String edited =
        "\uFEFF# ----- Ann's -----\n- read only\n"
            + Files.readString(folder.file("read")).strip().indent(2);
    Credential same = Credential.fromBytes(edited.replace("\n", "\r\n").getBytes(UTF_8));
    assertThat(same.certificate()).isEqualTo(read("read").certificate());
    assertThat(same.key()).isEqualTo(read("read").key());
  }

  @Test
  void whatIsNotOneWholeCredentialIsRefused() throws IOException {
    String whole = Files.readString(folder.file("read"));
    for (String wrong :
        List.of(
            "",
            whole.substring(0, whole.length() - 40),
            whole + Files.readString(folder.file("admin")),
            whole + Files.readString(path.resolve("issued/admin.crt")),
            whole.replaceFirst("\n.{8}", "\n"),
            Files.readString(path.resolve("authority.key"))
                + Files.readString(path.resolve("authority.crt")).repeat(2))) {
      assertThatThrownBy(() -> Credential.fromBytes(wrong.getBytes(UTF_8)))
          .hasMessageContaining("not a whole credential")
          .hasNoCause();
    }
  }

  @Test
  void aBrowsersFileOpensWithItsPassword() throws Exception {
    Path file = temporary.resolve("read.p12");
    char[] password = BrowserFile.write(read("read"), file).toCharArray();
    assertThatThrownBy(() -> BrowserFile.write(read("admin"), file))
        .isInstanceOf(FileAlreadyExistsException.class);
    KeyStore store = KeyStore.getInstance(file.toFile(), password);
    assertThat(store.getKey("read", password)).isEqualTo(read("read").key());
    assertThat(store.getCertificate("read")).isEqualTo(read("read").certificate());
  }
}
