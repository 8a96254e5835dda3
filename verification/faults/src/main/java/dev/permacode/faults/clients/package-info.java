/**
 * The clients of a trial, for every interface of the product. Each writes its calls and their
 * answers to the {@link Recorder}. {@link Workload} starts them all.
 */
package dev.permacode.faults.clients;
