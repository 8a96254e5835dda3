/**
 * What the gateway's two ports share: the {@link Request}, the open {@link Dictionaries}, and the
 * {@link Turns} and {@link CallBudget} that keep calls within the heap.
 */
package dev.permacode.gateway.service;
