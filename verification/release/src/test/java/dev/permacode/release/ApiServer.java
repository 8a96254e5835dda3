package dev.permacode.release;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Programs;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A real Kubernetes API server on loopback. It checks and stores objects, and runs none. */
final class ApiServer implements AutoCloseable {
  private static final String TOKEN = "only-for-this-test";

  private final Path folder;
  private final String url;
  private final Cli.Running store;
  private final Cli.Running server;

  ApiServer(Path folder) throws Exception {
    this.folder = Files.createDirectories(folder);
    Path etcd = Programs.find("etcd");
    Path apiServer = Programs.find("kube-apiserver");
    int port = TestCluster.ports();
    url = "https://127.0.0.1:" + port;
    String storeUrl = "http://127.0.0.1:" + (port + 1);
    String peerUrl = "http://127.0.0.1:" + (port + 2);
    store =
        Cli.in(folder)
            .launchedBy(etcd)
            .start(
                "--data-dir=etcd",
                "--listen-client-urls=" + storeUrl,
                "--advertise-client-urls=" + storeUrl,
                "--listen-peer-urls=" + peerUrl,
                "--initial-advertise-peer-urls=" + peerUrl,
                "--initial-cluster=default=" + peerUrl);
    Files.writeString(folder.resolve("tokens.csv"), TOKEN + ",test,1,system:masters\n");
    Files.writeString(folder.resolve("signing.pem"), newPrivateKey());
    server =
        Cli.in(folder)
            .launchedBy(apiServer)
            .start(
                "--etcd-servers=" + storeUrl,
                "--bind-address=127.0.0.1",
                "--advertise-address=127.0.0.1",
                "--secure-port=" + port,
                "--endpoint-reconciler-type=none",
                "--cert-dir=certificates",
                "--token-auth-file=tokens.csv",
                "--service-cluster-ip-range=10.0.0.0/24",
                "--service-account-issuer=" + url,
                "--service-account-key-file=signing.pem",
                "--service-account-signing-key-file=signing.pem");
  }

  private static String newPrivateKey() throws Exception {
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    return "-----BEGIN PRIVATE KEY-----\n%s\n-----END PRIVATE KEY-----\n"
        .formatted(Base64.getMimeEncoder().encodeToString(key));
  }

  private Cli curl() {
    return Cli.in(folder).launchedBy("curl", "-fsk", "--oauth2-bearer", TOKEN);
  }

  /** The server then warns of any workload in it whose pods are not of the restricted kind. */
  void makeRestrictedNamespace(String name) throws Exception {
    Cli.waitUntil(() -> curl().run(url + "/readyz").status() == 0);
    String namespace =
        """
        {"metadata": {"name": "%s", "labels": {"pod-security.kubernetes.io/warn": "restricted"}}}"""
            .formatted(name);
    curl().run("--json", namespace, url + "/api/v1/namespaces").succeeded();
  }

  Cli helm(String namespace) {
    return Cli.in(folder)
        .with("HOME", folder)
        .with("KUBECONFIG", folder.resolve("no-config"))
        .launchedBy(
            Programs.find("helm"),
            "--kube-apiserver=" + url,
            "--kube-token=" + TOKEN,
            "--kube-insecure-skip-tls-verify",
            "--namespace=" + namespace);
  }

  /** Such as the {@code statefulsets} of {@code apis/apps/v1}, with the server's defaults. */
  List<JsonNode> list(String group, String namespace, String kind) throws Exception {
    String path = "/%s/namespaces/%s/%s".formatted(group, namespace, kind);
    return curl().run(url + path).json().get("items").valueStream().toList();
  }

  @Override
  public void close() {
    server.close();
    store.close();
  }
}
