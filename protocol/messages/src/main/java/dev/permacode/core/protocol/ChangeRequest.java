package dev.permacode.core.protocol;

/**
 * An operator's change to the catalog. A try that gets no answer is not withdrawn, so its caller is
 * left in doubt. The leader's routine for changes takes no other request.
 */
public interface ChangeRequest {}
