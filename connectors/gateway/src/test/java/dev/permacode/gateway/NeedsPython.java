package dev.permacode.gateway;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

@Retention(RetentionPolicy.RUNTIME)
@EnabledIfEnvironmentVariable(
    named = "PERMACODE_PYTHON",
    matches = ".+",
    disabledReason = "Run bin/install-python")
@interface NeedsPython {}
