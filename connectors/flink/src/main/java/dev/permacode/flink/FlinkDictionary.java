package dev.permacode.flink;

import dev.permacode.client.Assigner.OnInvalid;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.values.Reading;
import java.io.Serializable;
import java.nio.file.Path;

/**
 * The dictionary that a job's ids get their codes from, and how they are read.
 *
 * @param cluster {@code HOST:PORT[,...]} of any nodes
 * @param credential the path of a credential on every machine of the job, or empty without TLS
 */
public record FlinkDictionary(
    String cluster, String name, String credential, Reading reading, OnInvalid onInvalid)
    implements Serializable {

  public static FlinkDictionary of(String cluster, String name) {
    return new FlinkDictionary(cluster, name, "", Reading.DEFAULT, OnInvalid.FOLLOW_RULE);
  }

  public FlinkDictionary withCredential(String path) {
    return new FlinkDictionary(cluster, name, path, reading, onInvalid);
  }

  public FlinkDictionary withReading(Reading value) {
    return new FlinkDictionary(cluster, name, credential, value, onInvalid);
  }

  /** Each record is a call of its own, so without this one invalid id fails the job for ever. */
  public FlinkDictionary withInvalidAsNull() {
    return new FlinkDictionary(cluster, name, credential, reading, OnInvalid.NULL);
  }

  /** Each subtask has a client, and a machine may run dozens, so one takes few threads. */
  Permacode connect() {
    return Permacode.connect(
        Address.parseList(cluster),
        ClientOptions.defaults()
            .withCores(1)
            .withCredential(credential.isEmpty() ? null : Credential.read(Path.of(credential))));
  }
}
