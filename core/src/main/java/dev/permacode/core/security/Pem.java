package dev.permacode.core.security;

import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The kinds of block in a PEM file (RFC 7468). Text between blocks means nothing. */
public enum Pem {
  KEY("PRIVATE KEY"),
  CERTIFICATE("CERTIFICATE"),
  WITHDRAWALS("X509 CRL");

  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([^-]+)-----[^-]*-----END \\1-----");

  /** A marker with no partner, or the start of one at the very end. */
  private static final Pattern REMNANT =
      Pattern.compile(
          "-----(BEGIN|END)|(BEGIN|END) [A-Z0-9 ]+-----|(?m:^)\\h*-{1,5}(B|BE|BEG|BEGI)?\\s*\\z");

  private final String begin;
  private final String end;

  Pem(String label) {
    begin = "-----BEGIN " + label + "-----";
    end = "-----END " + label + "-----";
  }

  /** Whether a block is cut short or has a damaged marker. {@link #read} would pass over it. */
  static boolean hasBrokenBlock(String text) {
    return REMNANT.matcher(BLOCK.matcher(text).replaceAll("\n")).find();
  }

  public String write(byte[] der) {
    String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return begin + "\n" + lines + "\n" + end + "\n";
  }

  /** Every block of this kind. Throws {@link IllegalArgumentException} if one isn't Base64. */
  public List<byte[]> read(String text) {
    return Pattern.compile(begin + "([^-]*)" + end)
        .matcher(text)
        .results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
        .toList();
  }
}
