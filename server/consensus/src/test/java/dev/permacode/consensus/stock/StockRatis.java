package dev.permacode.consensus.stock;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;

/** Ratis with its own replication and changes of configuration. Only the network is ours. */
final class StockRatis implements ServerFactory, RaftServerRpc {
  static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 7));

  final Set<String> cutOff = ConcurrentHashMap.newKeySet();
  final Set<String> toldOfFailure = ConcurrentHashMap.newKeySet();
  final List<AppendEntriesRequestProto> appends = new CopyOnWriteArrayList<>();

  /** Takes a server off the network as soon as Ratis says that its log has failed. */
  volatile boolean heedsFailures;

  /** Ratis's default, for the servers that start from now on. */
  boolean composesAppends = true;

  private final Path root;
  private final Map<String, RaftServer> servers = new ConcurrentHashMap<>();

  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), StockRatis.class);
    }
  }

  StockRatis(Path root) {
    this.root = root;
  }

  private static List<RaftPeer> peers(String names) {
    return Arrays.stream(names.split(""))
        .filter(name -> !name.isEmpty())
        .map(name -> RaftPeer.newBuilder().setId(name).build())
        .toList();
  }

  /** Each letter names a server. */
  void start(String names, String voters) throws IOException {
    for (RaftPeer peer : peers(names)) {
      String name = peer.getId().toString();
      RaftProperties properties = new RaftProperties();
      RaftConfigKeys.Rpc.setType(properties, new Type());
      RaftServerConfigKeys.setStorageDir(properties, List.of(root.resolve(name).toFile()));
      RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(1024));
      RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
      RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, composesAppends);
      Parameters parameters = new Parameters();
      parameters.put(new Type().name(), this, StockRatis.class);
      RaftServer server =
          RaftServer.newBuilder()
              .setServerId(peer.getId())
              .setGroup(RaftGroup.valueOf(GROUP, peers(voters)))
              .setProperties(properties)
              .setParameters(parameters)
              .setOption(RaftStorage.StartupOption.RECOVER)
              .setStateMachine(
                  new BaseStateMachine() {
                    @Override
                    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
                      toldOfFailure.add(name);
                    }
                  })
              .build();
      server.start();
      servers.put(name, server);
    }
  }

  void stop(String name) throws IOException {
    servers.remove(name).close();
  }

  void stopAll() throws IOException {
    for (String name : List.copyOf(servers.keySet())) {
      stop(name);
    }
  }

  RaftServer.Division of(String name) {
    try {
      return servers.get(name).getDivision(GROUP);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  Path log(String name) {
    return root.resolve(name).resolve(GROUP.getUuid().toString()).resolve("current");
  }

  void copy(String from, String to) throws IOException {
    FileUtils.deleteFully(root.resolve(to));
    try (Stream<Path> paths = Files.walk(root.resolve(from))) {
      for (Path path : paths.toList()) {
        Files.copy(path, root.resolve(to).resolve(root.resolve(from).relativize(path)));
      }
    }
  }

  private Optional<String> leaderNow() {
    return servers.keySet().stream()
        .filter(name -> !cutOff.contains(name) && of(name).getInfo().isLeaderReady())
        .findAny();
  }

  String leader() {
    within(20, () -> leaderNow().isPresent());
    return leaderNow().orElseThrow();
  }

  static boolean within(int seconds, BooleanSupplier condition) {
    for (int look = 0; look < 100 * seconds && !condition.getAsBoolean(); look++) {
      LockSupport.parkNanos(10_000_000);
    }
    return condition.getAsBoolean();
  }

  boolean commits(String leader) throws IOException {
    return servers
        .get(leader)
        .submitClientRequestAsync(
            RaftClientRequest.newBuilder()
                .setClientId(ClientId.randomId())
                .setServerId(RaftPeerId.valueOf(leader))
                .setGroupId(GROUP)
                .setCallId(CallId.getAndIncrement())
                .setMessage(Message.valueOf("x".repeat(600)))
                .setType(RaftClientRequest.writeRequestType())
                .build())
        .orTimeout(3, TimeUnit.SECONDS)
        .handle((reply, failure) -> failure == null && reply.isSuccess())
        .join();
  }

  boolean configures(String asked, String voters) throws IOException {
    return servers
        .get(asked)
        .setConfigurationAsync(
            new SetConfigurationRequest(
                ClientId.randomId(),
                RaftPeerId.valueOf(asked),
                GROUP,
                CallId.getAndIncrement(),
                peers(voters)))
        .orTimeout(10, TimeUnit.SECONDS)
        .handle((reply, failure) -> failure == null && reply.isSuccess())
        .join();
  }

  private RaftServer reach(RaftRpcRequestProto request) throws IOException {
    String to = request.getReplyId().toStringUtf8();
    RaftServer server = servers.get(to);
    if (server == null
        || cutOff.contains(to)
        || cutOff.contains(request.getRequestorId().toStringUtf8())
        || (heedsFailures && toldOfFailure.contains(to))) {
      throw new IOException("unreachable");
    }
    return server;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return reach(request.getServerRequest()).requestVote(request);
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    appends.add(request);
    try {
      return reach(request.getServerRequest()).appendEntries(request);
    } catch (IOException | RuntimeException remote) {
      throw new IOException(remote.toString());
    }
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return reach(request.getServerRequest()).installSnapshot(request);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return reach(request.getServerRequest()).startLeaderElection(request);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
