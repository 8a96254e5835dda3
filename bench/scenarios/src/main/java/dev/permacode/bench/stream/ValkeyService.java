package dev.permacode.bench.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.bench.BenchException;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import redis.clients.jedis.Jedis;

/** A hash and a list in Valkey, kept by a script. Each call waits for one replica to have it. */
final class ValkeyService implements CodeService {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final String SCRIPT =
      """
      local codes = {}
      for row, value in ipairs(ARGV) do
        local code = redis.call('HGET', KEYS[1], value)
        if not code then
          code = redis.call('RPUSH', KEYS[2], value)
          redis.call('HSET', KEYS[1], value, code)
        end
        codes[row] = tonumber(code)
      end
      return codes
      """;

  private final Jedis connection;
  private final byte[] script;
  private final List<byte[]> keys;

  ValkeyService(Address address, String name) {
    connection = new Jedis(address.host(), address.port(), TIMEOUT_MILLIS);
    script = connection.scriptLoad(SCRIPT.getBytes(UTF_8));
    keys = List.of(name.getBytes(UTF_8), (name + ":values").getBytes(UTF_8));
  }

  @Override
  public CompletableFuture<long[]> getOrAssign(Strings values) {
    List<byte[]> cells = new ArrayList<>();
    for (int row = 0; row < values.count(); row++) {
      int start = values.start(row);
      cells.add(Arrays.copyOfRange(values.bytes(), start, start + values.length(row)));
    }
    List<?> codes = (List<?>) connection.evalsha(script, keys, cells);
    if (connection.waitReplicas(1, TIMEOUT_MILLIS) == 0) {
      throw new BenchException("Valkey has no replica.");
    }
    return CompletableFuture.completedFuture(
        codes.stream().mapToLong(code -> (Long) code).toArray());
  }
}
