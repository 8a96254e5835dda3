package dev.permacode.client;

import java.util.List;

/** What rereading every replica found. All is well if there are no problems. */
public record Verification(
    long version, long replicasChecked, long stringsChecked, List<String> problems) {}
