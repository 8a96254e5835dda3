/**
 * Who a caller is and what it may do. A {@link Credential} proves a {@link Role} in one cluster,
 * and its {@link Limits} narrow that role.
 */
package dev.permacode.core.security;
