package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupRequestsTest {
  @Test
  void theyNeedAnAdminWithNoLimits() {
    WorkerRequest.Backup backup = new WorkerRequest.Backup(1, "/lake/backup");
    for (WorkerRequest<?> request :
        List.of(
            new WorkerRequest.BackUp(backup, 1, List.of()),
            new WorkerRequest.Feed(backup, 0, null))) {
      request.checkAgainst(Role.ADMIN, Limits.NONE);
      assertThatThrownBy(() -> request.checkAgainst(Role.LOAD, Limits.NONE))
          .hasMessageContaining("'admin'");
      assertThatThrownBy(
              () ->
                  request.checkAgainst(Role.ADMIN, new Limits(List.of("users"), false, List.of())))
          .hasMessageContaining("only for these");
      assertThatThrownBy(
              () -> request.checkAgainst(Role.ADMIN, new Limits(List.of(), true, List.of())))
          .hasMessageContaining("--no-decode");
    }
  }
}
