/**
 * What the command needs of its process and terminal: exit statuses ({@link Exit}), signals,
 * progress lines, and who is at the other end of a socket. Nothing here knows of dictionaries.
 */
package dev.permacode.cli.support;
