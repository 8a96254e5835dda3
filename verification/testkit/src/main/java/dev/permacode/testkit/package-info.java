/**
 * What the tests of several modules share. {@link Cli} runs the command as a user would, {@link
 * TestCluster} starts real nodes, and {@link Page} runs the examples of a page of the manual.
 */
package dev.permacode.testkit;
