/** Issues and withdraws a cluster's credentials. Start at {@link CredentialFolder}. */
package dev.permacode.authority;
