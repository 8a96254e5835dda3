package dev.permacode.cli.commands;

import dev.permacode.authority.Authority;
import dev.permacode.authority.BrowserFile;
import dev.permacode.authority.CredentialFolder;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Table;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Make, list and withdraw a cluster's credentials.",
    subcommands = {
      CredentialCommand.Init.class,
      CredentialCommand.Issue.class,
      CredentialCommand.Listing.class,
      CredentialCommand.Withdraw.class,
      CredentialCommand.ForBrowser.class
    })
final class CredentialCommand {
  abstract static class InFolder implements Callable<Integer> {
    @Option(
        names = "--dir",
        paramLabel = "D",
        required = true,
        description = "The authority's folder.")
    String folder = "";

    @Mixin final Printer printer = new Printer();

    record Row(
        String name,
        String role,
        String expires,
        String state,
        String file,
        List<String> dictionaries,
        boolean noDecode,
        List<String> roots) {}

    CredentialFolder folder() {
      UsageException.check(!folder.isEmpty(), "--dir is empty.");
      return new CredentialFolder(Locations.localPath(folder));
    }

    Row row(Identity identity, boolean withdrawn) {
      boolean expired = identity.expires().isBefore(Instant.now());
      return new Row(
          identity.name(),
          identity.role().toString(),
          identity.expires().toString(),
          withdrawn ? "withdrawn" : expired ? "expired" : "valid",
          folder().file(identity.name()).toString(),
          identity.limits().dictionaries(),
          identity.limits().noDecode(),
          identity.limits().roots());
    }

    int print(List<Row> rows) {
      Table table = new Table("NAME", "ROLE", "EXPIRES", "STATE", "FILE", "LIMITS");
      rows.forEach(
          row ->
              table.add(
                  row.name,
                  row.role,
                  row.expires,
                  row.state,
                  row.file,
                  String.join(" ", new Limits(row.dictionaries, row.noDecode, row.roots).units())));
      printer.print(rows, table.toString());
      return Exit.DONE;
    }
  }

  abstract static class Issuing extends InFolder {
    @Option(
        names = "--host",
        paramLabel = "NAME",
        split = ",",
        description =
            "A name, *.DOMAIN or address by which browsers, curl and pyarrow reach a node.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--days",
        paramLabel = "N",
        description = "Until it expires. Default: ${DEFAULT-VALUE}.")
    int days = Authority.USUAL_DAYS;

    Duration life() {
      UsageException.check(days >= 1, "--days must be 1 or more.");
      return Duration.ofDays(days);
    }
  }

  @Command(name = "init", description = "Make a new authority, and a credential for each role.")
  static final class Init extends Issuing {
    @Override
    public Integer call() throws IOException {
      return print(folder().init(hosts, life()).stream().map(each -> row(each, false)).toList());
    }
  }

  @Command(name = "issue", description = "Make one more credential. Running nodes accept it.")
  static final class Issue extends Issuing {
    @Parameters(paramLabel = "NAME", description = "Whose it is. The file is D/NAME.pem.")
    String name = "";

    @Option(names = "--role", required = true, description = "${COMPLETION-CANDIDATES}.")
    Role role = Role.READ;

    @Option(
        names = "--dictionary",
        paramLabel = "DICT",
        description = "Let it use only this dictionary. It may be repeated.")
    List<String> dictionaries = new ArrayList<>();

    @Option(names = "--no-decode", description = "Let it neither decode nor export.")
    boolean noDecode;

    @Option(
        names = "--root",
        paramLabel = "DIR",
        description =
            "Let workers use only this folder or s3:// prefix for it. It may be repeated. With --dictionary, the default is none.")
    List<String> roots = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      dictionaries.forEach(DictionarySpec::checkName);
      for (String root : roots) {
        UsageException.check(
            root.matches("(s3:/)?(/(?!\\.\\.?(/|$))[^/\\p{Cntrl}]+)++/?"),
            "Give each --root in full and with no links, as workers spell it: /data/ads or s3://lake/ads.");
      }
      Limits limits = new Limits(dictionaries, noDecode, roots);
      return print(List.of(row(folder().issue(name, role, limits, hosts, life()), false)));
    }
  }

  @Command(name = "list", description = "Show every credential that was issued.")
  static final class Listing extends InFolder {
    @Override
    public Integer call() throws IOException {
      return print(
          folder().list().stream().map(each -> row(each.identity(), each.withdrawn())).toList());
    }
  }

  @Command(name = "withdraw", description = "Have nodes refuse a credential, once they restart.")
  static final class Withdraw extends InFolder {
    @Parameters(paramLabel = "NAME", description = "As 'credential list' shows it.")
    String name = "";

    record Withdrawal(String withdrawn, String list) {}

    @Override
    public Integer call() throws IOException {
      folder().withdraw(name);
      String list = folder().withdrawalsFile().toString();
      printer.print(
          new Withdrawal(name, list),
          """
          '%s' is marked as withdrawn, but still works until you do this on every node, worker and gateway:
            1. Copy its credential from %s again, or append %s to it.
            2. Restart it."""
              .formatted(name, folder, list));
      return Exit.DONE;
    }
  }

  @Command(
      name = "for-browser",
      description = "Write a credential as PKCS#12, with a new password.")
  static final class ForBrowser implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The credential.")
    Path credential = Path.of("");

    @Option(names = "--out", paramLabel = "FILE.p12", required = true, description = "A new file.")
    Path out = Path.of("");

    @Mixin final Printer printer = new Printer();

    record Written(String file, String password) {}

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
      Credential source = Credential.read(credential);
      source.checkUsable();
      String password = BrowserFile.write(source, out);
      printer.print(
          new Written(out.toString(), password),
          "Import " + out + " among your browser's own certificates. Its password is " + password);
      return Exit.DONE;
    }
  }
}
