package dev.permacode.authority;

import dev.permacode.core.security.Credential;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.util.HexFormat;

/** A credential as PKCS#12, the form that browsers import. */
public final class BrowserFile {
  private BrowserFile() {}

  /** Writes a new file, and returns the password that was made for it. */
  public static String write(Credential credential, Path file)
      throws IOException, GeneralSecurityException {
    byte[] random = new byte[12];
    new SecureRandom().nextBytes(random);
    String password = HexFormat.of().formatHex(random);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        credential.identity().name(),
        credential.key(),
        password.toCharArray(),
        new Certificate[] {credential.certificate()});
    store.store(bytes, password.toCharArray());
    SecretFiles.create(file, bytes.toByteArray());
    return password;
  }
}
