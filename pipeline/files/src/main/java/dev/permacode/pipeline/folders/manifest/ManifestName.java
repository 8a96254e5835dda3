package dev.permacode.pipeline.folders.manifest;

import dev.permacode.pipeline.dataset.Part;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The name of a manifest's file. It says enough that a writer opens only the manifests that it
 * replaces.
 *
 * @param besideJson whether it has an ending that no reader of JSON data takes
 */
public record ManifestName(String idDigest, long revision, Part part, boolean besideJson) {
  static final String PREFIX = "_permacode-";
  private static final String ENDING = ".json";
  private static final String ENDING_BESIDE_JSON = ".manifest";
  private static final Pattern NAME =
      Pattern.compile(
          PREFIX + "([0-9a-f]{32})-r([0-9]{1,18})-([0-9]{1,9})-of-([0-9]{1,9})\\.(json|manifest)");
  private static final Pattern JSON_DATA = Pattern.compile("(?is).*\\.(nd)?jsonl?(\\.\\w+)?");

  /** Of any release. */
  public static boolean isManifest(String name) {
    return name.startsWith(PREFIX) && (name.endsWith(ENDING) || name.endsWith(ENDING_BESIDE_JSON));
  }

  /** Of a release before revisions. */
  public static boolean isEarlier(String name) {
    return isManifest(name) && parse(name) == null;
  }

  public static boolean isJsonData(String name) {
    return JSON_DATA.matcher(name).matches();
  }

  /** Null for any other name, such as that of a manifest from before revisions. */
  public static @Nullable ManifestName parse(String name) {
    Matcher fields = NAME.matcher(name);
    return fields.matches()
        ? new ManifestName(
            fields.group(1),
            Long.parseLong(fields.group(2)),
            new Part(Integer.parseInt(fields.group(3)), Integer.parseInt(fields.group(4))),
            name.endsWith(ENDING_BESIDE_JSON))
        : null;
  }

  /** The name to retire when no run of that id and revision may write to the folder again. */
  public static String retirementOf(String idDigest, long revision) {
    return PREFIX + idDigest + "-r" + revision;
  }

  @Override
  public String toString() {
    return PREFIX
        + idDigest
        + ("-r" + revision + "-" + part.index() + "-of-" + part.count())
        + (besideJson ? ENDING_BESIDE_JSON : ENDING);
  }
}
