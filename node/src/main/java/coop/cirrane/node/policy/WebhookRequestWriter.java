package coop.cirrane.node.policy;

import com.fasterxml.jackson.core.JsonGenerator;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.node.policy.rules.Action;
import coop.cirrane.node.policy.rules.LedgerView;
import coop.cirrane.node.policy.rules.PolicyInput;
import coop.cirrane.node.policy.rules.PolicyJson;
import coop.cirrane.node.policy.rules.RuleBudget;
import coop.cirrane.node.policy.rules.RuleSet;
import coop.cirrane.node.policy.rules.Verdict;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes one request at a time into a reused buffer, within the limits of a request. */
final class WebhookRequestWriter {
  static final int MAX_ITEM_COUNT = 1_000;
  static final int MAX_BODY_BYTES = 1 << 20;

  /** A proposal's changes stay together, so a request with only one proposal may be larger. */
  static final int MAX_SINGLE_BODY_BYTES = 4 << 20;

  private static final int INITIAL_CAPACITY = 256 << 10;
  private static final byte[] END = "]}".getBytes(StandardCharsets.UTF_8);
  private static final Verdict TOO_LARGE =
      Verdict.createManual(
          "the webhook's request would exceed " + MAX_SINGLE_BODY_BYTES + " bytes");

  private static final RuleSet.ChangeVerdict UNCONDITIONAL =
      new RuleSet.ChangeVerdict(new Verdict(Action.WEBHOOK, "webhook", false), Optional.empty());

  private final WebhookRequest.Origin origin;
  private final LedgerView ledger;
  private final RuleSet rules;
  private final boolean includesCurrent;
  private final ByteBuf body = Unpooled.buffer(INITIAL_CAPACITY);

  /** Writes each item as a root value, so that a proposal that does not fit can be cut off. */
  private final JsonGenerator json;

  private List<PendingBallot> ballots = new ArrayList<>();
  private int itemCount;

  /** The steps that the rules have taken for this request. */
  private long stepCount;

  /** An object with the fields that precede the proposals, and the offenders that it lists. */
  private byte[] header = {};

  private List<String> offenders = List.of();

  /** A change that goes to the webhook. */
  private record Change(int index, PolicyInput input, Digest itemId, @Nullable Verdict obstacle) {}

  WebhookRequestWriter(WebhookRequest.Origin origin, LedgerView ledger, RuleSet rules) {
    this.origin = origin;
    this.ledger = ledger;
    this.rules = rules;
    includesCurrent = rules.findWebhook().orElseThrow().readsCurrentValue();
    try {
      json = Json.MAPPER.createGenerator((OutputStream) new ByteBufOutputStream(body));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    json.setRootValueSeparator(null);
  }

  /** {@code waitMs} is 0 unless the request is a poll. */
  void startRequest(int waitMs) {
    List<String> currentOffenders = ledger.listOffenders();
    if (header.length == 0 || !offenders.equals(currentOffenders)) {
      offenders = currentOffenders;
      var fields =
          Json.MAPPER
              .createObjectNode()
              .put("version", 1)
              .put("ledger_id", origin.ledgerId().toHex())
              .put("node_id", origin.nodeId());
      offenders.forEach(fields.putArray("offenders")::add);
      header = Json.toBytes(fields);
    }
    body.clear().writeBytes(header, 0, header.length - "}".length());
    if (waitMs > 0) {
      body.writeCharSequence(",\"wait_ms\":" + waitMs, StandardCharsets.UTF_8);
    }
    body.writeCharSequence(",\"proposals\":[", StandardCharsets.UTF_8);
    ballots = new ArrayList<>();
    itemCount = 0;
    stepCount = 0;
  }

  WebhookRequest finishRequest() {
    var request = new WebhookRequest(ByteBufUtil.getBytes(body.writeBytes(END)), ballots);
    if (body.capacity() > INITIAL_CAPACITY) {
      body.clear().capacity(INITIAL_CAPACITY);
    }
    return request;
  }

  /**
   * Adds the changes that the rules pass to the webhook, or returns false if the request is full. A
   * ballot that gets no item has its verdict, unless {@code view} awaits history. Rules that read
   * the ledger are evaluated again, so that they and the webhook see the same state of each key.
   */
  boolean addBallot(PendingBallot ballot, SignedProposal proposal, LedgerView view) {
    if (itemCount > 0
        && (itemCount + proposal.proposal().changeCount() > MAX_ITEM_COUNT
            || stepCount > PageBudget.SHARED_STEP_COUNT)) {
      return false;
    }
    var budget = new RuleBudget();
    List<PolicyInput> inputs =
        PolicyInput.createAll(proposal.proposal(), proposal.id(), view, budget);
    List<Change> changes = new ArrayList<>(inputs.size());
    for (int index = 0; index < inputs.size(); index++) {
      RuleSet.ChangeVerdict change =
          ballot.page.unconditionalPositions.get(ballot.position) && !view.isDecided()
              ? UNCONDITIONAL
              : rules.evaluateChange(inputs.get(index));
      if (change.verdict().action() == Action.WEBHOOK) {
        Digest itemId =
            inputs.size() == 1
                ? proposal.id()
                : new ByteWriter().write(proposal.id()).writeInt(index).toDigest();
        changes.add(
            new Change(index, inputs.get(index), itemId, change.yesObstacle().orElse(null)));
      } else {
        ballot.verdict = ballot.verdict.combine(change.verdict());
      }
    }
    stepCount += budget.getStepCount();
    if (changes.isEmpty() || view.isAwaitingHistory()) {
      return true;
    }
    if (itemCount > 0) {
      if (!writeItems(proposal, changes, true, MAX_BODY_BYTES)) {
        return false;
      }
    } else if (!writeItems(proposal, changes, true, MAX_SINGLE_BODY_BYTES)
        && !writeItems(proposal, changes, false, MAX_SINGLE_BODY_BYTES)) {
      ballot.verdict = ballot.verdict.combine(TOO_LARGE);
      return true;
    }
    changes.forEach(change -> ballot.addItem(change.itemId, change.obstacle));
    itemCount += changes.size();
    ballots.add(ballot);
    return true;
  }

  /**
   * Writes all of {@code changes} or none. Each of several changes looks like a proposal of its
   * own, so that any webhook judges all of them.
   */
  private boolean writeItems(
      SignedProposal proposal, List<Change> changes, boolean repeatsRationale, int maxBodyBytes) {
    int startIndex = body.writerIndex();
    int changeCount = proposal.proposal().changeCount();
    String rationale = proposal.proposal().rationale();
    try {
      for (Change change : changes) {
        if (itemCount > 0 || body.writerIndex() > startIndex) {
          body.writeByte(',');
        }
        json.writeStartObject();
        PolicyJson.writeProposal(json, change.itemId, proposal.proposal(), rationale);
        PolicyJson.writeChange(json, change.input, includesCurrent);
        if (changeCount > 1) {
          json.writeStringField("part_of", proposal.id().toHex());
          json.writeNumberField("change_index", change.index);
          json.writeNumberField("change_count", changeCount);
        }
        json.writeEndObject();
        json.flush();
        if (body.writerIndex() + END.length > maxBodyBytes) {
          body.writerIndex(startIndex);
          return false;
        }
        rationale = repeatsRationale ? rationale : "";
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }
}
