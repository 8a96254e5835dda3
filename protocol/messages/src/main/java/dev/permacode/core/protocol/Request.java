package dev.permacode.core.protocol;

/** A request whose answer is an {@code R}. Any request may be repeated without harm. */
@SuppressWarnings("UnusedTypeParameter") // It types the answer in Rpc.
public sealed interface Request<R extends Reply> permits CatalogRequest, NodeRequest {}
