package coop.cirrane.testbed.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Renders the time series of results as SVG: one panel each, on one logarithmic scale. */
final class LatencyPlot {
  private static final int WIDTH = 900;
  private static final int LEFT = 70;
  private static final int RIGHT = 880;
  private static final int LEGEND_HEIGHT = 30;
  private static final int PANEL_HEIGHT = 250;
  private static final int TITLE_HEIGHT = 28;
  private static final int PLOT_HEIGHT = 180;
  private static final String MISSING_COLOR = "#cc0000";
  private static final String OUTAGE_COLOR = "#fbe9d0";
  private static final ImmutableList<Series> SERIES =
      ImmutableList.of(
          new Series("p50_ms", "p50", "#56b4e9"),
          new Series("p99_ms", "p99", "#003f7f"),
          new Series("max_gap_ms", "longest gap", "#009e73"));

  private record Series(String field, String label, String color) {}

  /** A result of {@code bench} or {@code bench-merge}. */
  record Panel(String title, JsonNode result) {
    JsonNode getRows() {
      return result.path("time_series");
    }
  }

  private final StringBuilder svg = new StringBuilder();
  private final int minExponent;
  private final int maxExponent;

  private LatencyPlot(List<Panel> panels) {
    var statistics =
        panels.stream()
            .flatMap(panel -> panel.getRows().valueStream())
            .flatMap(row -> SERIES.stream().map(series -> row.path(series.field())))
            .mapToDouble(JsonNode::asDouble)
            .filter(Double::isFinite)
            .filter(value -> value > 0)
            .map(Math::log10)
            .summaryStatistics();
    minExponent = Math.clamp((long) Math.floor(statistics.getMin()), 0, 2);
    maxExponent = Math.clamp((long) Math.ceil(statistics.getMax()), minExponent + 1, 8);
  }

  static String render(List<Panel> panels) {
    LatencyPlot plot = new LatencyPlot(panels);
    int height = LEGEND_HEIGHT + PANEL_HEIGHT * panels.size();
    plot.append(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
        WIDTH, height, WIDTH, height);
    plot.append("<rect width='%d' height='%d' fill='white'/>", WIDTH, height);
    plot.drawLegend();
    for (int index = 0; index < panels.size(); index++) {
      plot.append(
          "<g transform='translate(0 %d)'>", LEGEND_HEIGHT + PANEL_HEIGHT * index + TITLE_HEIGHT);
      plot.drawPanel(panels.get(index));
      plot.append("</g>");
    }
    plot.append("</svg>");
    return plot.svg.toString();
  }

  private void drawLegend() {
    Map<String, String> colorsByLabel = new LinkedHashMap<>();
    SERIES.forEach(series -> colorsByLabel.put(series.label(), series.color()));
    colorsByLabel.put("over 1% missing", MISSING_COLOR);
    colorsByLabel.put("a node is down", OUTAGE_COLOR);
    int x = LEFT;
    for (Map.Entry<String, String> entry : colorsByLabel.entrySet()) {
      append("<rect x='%d' y='12' width='16' height='8' fill='%s'/>", x, entry.getValue());
      append("<text x='%d' y='20'>%s</text>", x + 22, entry.getKey());
      x += 50 + 7 * entry.getKey().length();
    }
  }

  private void drawPanel(Panel panel) {
    int secondCount = panel.getRows().size();
    append(
        "<text x='%d' y='-10' font-weight='bold'>%s</text>",
        LEFT, XmlEscapers.xmlContentEscaper().escape(panel.title()));
    for (JsonNode outage : panel.result().path("outages")) {
      double startX = computeX(outage.path("start_ms").asDouble() / 1000, secondCount);
      double endX = computeX(outage.path("end_ms").asDouble(Double.MAX_VALUE) / 1000, secondCount);
      append(
          "<rect x='%.1f' width='%.1f' height='%d' fill='%s'/>",
          startX, endX - startX, PLOT_HEIGHT, OUTAGE_COLOR);
    }
    drawAxes(secondCount);
    for (Series series : SERIES) {
      drawSeries(panel.getRows(), series);
    }
    for (int second = 0; second < secondCount; second++) {
      if (Double.isInfinite(panel.getRows().get(second).path("p99_ms").asDouble())) {
        append(
            "<circle cx='%.1f' r='3' fill='%s'/>",
            computeX(second + 0.5, secondCount), MISSING_COLOR);
      }
    }
  }

  private void drawAxes(int secondCount) {
    for (int exponent = minExponent; exponent <= maxExponent; exponent++) {
      for (int factor : exponent == maxExponent ? List.of(1) : List.of(1, 2, 5)) {
        double valueMs = factor * Math.pow(10, exponent);
        append(
            "<path d='M%d %.1fH%d' stroke='%s'/>",
            LEFT, computeY(valueMs), RIGHT, factor == 1 ? "#bbb" : "#e8e8e8");
        append(
            "<text x='%d' y='%.1f' text-anchor='end'>%.0f %s</text>",
            LEFT - 6,
            computeY(valueMs) + 4,
            exponent < 3 ? valueMs : valueMs / 1000,
            exponent < 3 ? "ms" : "s");
      }
    }
    int stepSeconds =
        IntStream.of(1, 2, 5, 10, 30, 60, 300, 900)
            .filter(step -> secondCount / step <= 12)
            .findFirst()
            .orElse(3600);
    for (int second = 0; second <= secondCount; second += stepSeconds) {
      double x = computeX(second, secondCount);
      append("<path d='M%.1f %dv4' stroke='#888'/>", x, PLOT_HEIGHT);
      append("<text x='%.1f' y='%d' text-anchor='middle'>%d s</text>", x, PLOT_HEIGHT + 18, second);
    }
  }

  /** Breaks the line at seconds without a value. */
  private void drawSeries(JsonNode rows, Series series) {
    StringBuilder path = new StringBuilder();
    boolean isConnected = false;
    for (int second = 0; second < rows.size(); second++) {
      double valueMs = rows.get(second).path(series.field()).asDouble(Double.NaN);
      if (!Double.isNaN(valueMs)) {
        path.append(
            String.format(
                Locale.ROOT,
                isConnected ? "L%.1f %.1f" : "M%.1f %.1fh0",
                computeX(second + 0.5, rows.size()),
                computeY(valueMs)));
      }
      isConnected = !Double.isNaN(valueMs);
    }
    append(
        "<path d='%s' fill='none' stroke='%s' stroke-width='1.5' stroke-linecap='round' stroke-linejoin='round'/>",
        path, series.color());
  }

  private static double computeX(double seconds, int secondCount) {
    return LEFT + (RIGHT - LEFT) * Math.clamp(seconds / secondCount, 0, 1);
  }

  private double computeY(double valueMs) {
    double fraction =
        (Math.log10(Math.max(1, valueMs)) - minExponent) / (maxExponent - minExponent);
    return PLOT_HEIGHT * (1 - Math.clamp(fraction, 0, 1));
  }

  @FormatMethod
  private void append(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
