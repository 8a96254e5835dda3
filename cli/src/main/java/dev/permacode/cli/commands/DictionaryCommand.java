package dev.permacode.cli.commands;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import picocli.CommandLine.Parameters;

/** A command about one dictionary. */
abstract class DictionaryCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "DICT", description = "The dictionary's name.")
  String name = "";

  Dictionary dictionary(Permacode permacode) {
    return cluster.firstAnswer(() -> permacode.dictionary(name).fixed());
  }
}
