package dev.permacode.gateway;

import dev.permacode.client.ClientOptions;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.PortSecurity;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a gateway runs.
 *
 * @param client for its own client of the cluster, apart from the memory and the credential
 * @param httpNames by which its HTTP port may also be called without TLS
 * @param calls how many run at once on each port, or null for as many as suit the heap
 * @param idleLimit how long a Flight client may neither write nor read
 */
public record Settings(
    List<Address> cluster,
    ClientOptions client,
    PortSecurity security,
    Address flight,
    Address http,
    List<String> httpNames,
    @Nullable Integer calls,
    Duration idleLimit) {}
