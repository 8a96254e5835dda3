package dev.permacode.gateway;

import dev.permacode.testkit.Cli;

/** A JSON call that keeps its turn, because curl has yet to be given the body. */
record HeldCall(Cli.Running curl) implements AutoCloseable {
  static HeldCall begin(TestGateway gateway, String op) throws Exception {
    return new HeldCall(
        gateway
            .cli()
            .launchedBy("curl", "--silent", "--request", "POST", "--upload-file", "-")
            .start("--header", "Content-Type: application/json", gateway.httpUrl() + "/v1/" + op));
  }

  String finish(String body) throws Exception {
    return curl.feed(body).await().succeeded().out();
  }

  @Override
  public void close() {
    curl.close();
  }
}
