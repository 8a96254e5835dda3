package dev.permacode.web;

import com.sun.management.OperatingSystemMXBean;
import dev.permacode.core.env.Meter;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;

/** What a server's /metrics answers, in Prometheus's text format. */
public final class MetricsPage {
  private final MetricSnapshots.Builder all = MetricSnapshots.builder();

  /** Starts with what every server tells: its process, its requests and its credential. */
  public MetricsPage(List<Meter.Reading> requests, Optional<Instant> credentialExpires) {
    addProcess();
    addRequests(requests);
    credentialExpires.ifPresent(
        end ->
            gauge(
                "permacode_credential_expiry_timestamp_seconds",
                "When this process's credential expires.",
                one(end.getEpochSecond())));
  }

  /** Loads the JDK's libraries now. Short of descriptors at a first scrape, they never would. */
  static void preload() {
    new MetricsPage(List.of(), Optional.empty()).all.build();
  }

  public WebResponse response() throws IOException {
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    writer.write(text, all.build());
    return new WebResponse(200, writer.getContentType(), text.toByteArray());
  }

  private void addProcess() {
    long cpuNanos =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    Runtime jvm = Runtime.getRuntime();
    counter("process_cpu_seconds", "Processor time used.", one(cpuNanos / 1e9));
    gauge(
        "process_start_time_seconds",
        "When the process started.",
        one(ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3));
    gauge("permacode_heap_used_bytes", "Heap in use.", one(jvm.totalMemory() - jvm.freeMemory()));
    gauge("permacode_heap_limit_bytes", "The largest that the heap may get.", one(jvm.maxMemory()));
  }

  private void addRequests(List<Meter.Reading> readings) {
    double[] bounds =
        DoubleStream.concat(
                Meter.BOUNDS.stream().mapToDouble(MetricsPage::seconds),
                DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();
    HistogramSnapshot.Builder times =
        HistogramSnapshot.builder()
            .name("permacode_request_seconds")
            .help("Time spent answering, after any wait in a queue.");
    Map<Labels, Number> failures = new HashMap<>();
    for (Meter.Reading reading : readings) {
      Labels kind = Labels.of("kind", reading.kind().toLowerCase(Locale.ROOT));
      failures.put(kind, reading.failed());
      times.dataPoint(
          HistogramDataPointSnapshot.builder()
              .labels(kind)
              .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, reading.buckets()))
              .sum(seconds(reading.time()))
              .build());
    }
    all.metricSnapshot(times.build());
    counter("permacode_request_failures", "Requests that were refused or failed.", failures);
  }

  public void gauge(String name, String help, Map<Labels, Number> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    all.metricSnapshot(gauge.build());
  }

  /** The writer adds {@code _total} to the name. */
  public void counter(String name, String help, Map<Labels, Number> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    all.metricSnapshot(counter.build());
  }

  public static Map<Labels, Number> one(Number value) {
    return Map.of(Labels.EMPTY, value);
  }

  public static Map<Labels, Number> flag(boolean value) {
    return one(value ? 1 : 0);
  }

  private static double seconds(Duration time) {
    return time.toNanos() / 1e9;
  }
}
