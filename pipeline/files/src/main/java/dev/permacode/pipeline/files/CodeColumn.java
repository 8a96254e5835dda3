package dev.permacode.pipeline.files;

import dev.permacode.client.Dictionary;
import dev.permacode.formats.Formats;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Says whose codes a column of an output table holds. A table that went through several loads has
 * columns from several dictionaries.
 *
 * @param file the table's name, relative to its folder
 * @param version one that has all of the column's codes, once the file is finished
 */
public record CodeColumn(
    String file, String column, String dictionary, String dictionaryIdentity, long version) {

  /** A column that this command adds. A load's version is not known yet. */
  public static CodeColumn added(String file, String column, Dictionary dictionary) {
    return new CodeColumn(file, column, dictionary.name(), dictionary.identity(), 0);
  }

  /** A column of an input can only share a name with an added one if it has since been dropped. */
  public static List<CodeColumn> join(List<CodeColumn> kept, List<CodeColumn> added) {
    Map<List<String>, CodeColumn> byPlace = new LinkedHashMap<>();
    Stream.concat(kept.stream(), added.stream())
        .forEach(each -> byPlace.put(List.of(each.file, each.column), each));
    return List.copyOf(byPlace.values());
  }

  /** The columns of codes in files that {@link Formats#export} writes. */
  public static List<CodeColumn> exported(List<String> files, Dictionary dictionary) {
    return files.stream()
        .filter(Formats::hasColumns)
        .map(file -> added(file, Formats.EXPORTED_CODES, dictionary))
        .toList();
  }

  CodeColumn copiedTo(String otherFile) {
    return new CodeColumn(otherFile, column, dictionary, dictionaryIdentity, version);
  }

  /** As it stands once the job has written the file, at that version of its own dictionary. */
  CodeColumn writtenBy(Job job, long jobsVersion) {
    return dictionaryIdentity.equals(job.dictionaryIdentity()) && version == 0
        ? new CodeColumn(file, column, dictionary, dictionaryIdentity, jobsVersion)
        : this;
  }
}
