package dev.permacode.backup;

import dev.permacode.core.env.Scheduler;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Each block is encrypted under a key of its own, which only its manifest leads to. So a part that
 * arrives after its run was overtaken, with values that have since been erased, can't be read.
 */
final class BlockKeys {
  private BlockKeys() {}

  static String next(Scheduler random) {
    return "%016x%016x".formatted(random.randomLong(), random.randomLong());
  }

  /** Encrypts or decrypts, which are the same. */
  static byte[] apply(String key, byte[] block) {
    if (key.isEmpty()) {
      return block;
    }
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(HexFormat.of().parseHex(key), "AES"),
          new IvParameterSpec(new byte[cipher.getBlockSize()]));
      return cipher.doFinal(block);
    } catch (GeneralSecurityException everyJdkHasIt) {
      throw new IllegalStateException(everyJdkHasIt);
    }
  }
}
