package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.evidence.OffenseDetector;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.BodySegment;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Views;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates and forwards the parts of a leader's stream, and assembles its blocks. It accepts
 * one part per ID, so only a leader can cause traffic, and only a bounded amount per view. A block
 * that cannot be assembled is no one's fault, and arrives whole through gossip or a request.
 */
public final class PartReceiver {
  /** What a node takes or forwards of a window's parts that are not obsolete. */
  private static final int MAX_WINDOW_BYTES = 16 << 20;

  /** The same for the next window, whose leader shares the network with the current one. */
  private static final int MAX_NEXT_WINDOW_BYTES = 3 << 20;

  /** A smaller part counts as this, since its messages and signatures cost as much. */
  private static final int MIN_CHARGED_BYTES = 8 << 10;

  /** The final views whose parts a node keeps, since slower nodes may still request them. */
  private static final int RETAINED_VIEW_COUNT = 5;

  /** What this node has done at one view. It outlasts the eviction of the parts. */
  private static final class ViewState {
    final BitSet receivedIndexes = new BitSet();

    /** By twice the index plus the path, the parts that this node has forwarded as a gateway. */
    final BitSet gatewayBits = new BitSet();

    int byteCount;
    @Nullable BlockAssembly assembly;
    @Nullable Digest assembledHash;
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Relay relay;
  private final OffenseDetector detector;
  private final BiConsumer<Integer, SignedBlock> onAssembled;

  private final PartStore store;
  private final SegmentExecutor executor;
  private final NavigableMap<Long, ViewState> statesByView = new TreeMap<>();
  private final Map<Integer, StreamKey> verifiedKeysByNode = new HashMap<>();

  /** {@code onAssembled} gets the sender of the last part, and a block that its leader signed. */
  public PartReceiver(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Relay relay,
      OffenseDetector detector,
      BiConsumer<Integer, SignedBlock> onAssembled) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.relay = relay;
    this.detector = detector;
    this.onAssembled = onAssembled;
    store = new PartStore(context, certificates);
    executor = new SegmentExecutor(context, certificates, tree, store);
  }

  /** Requires that the certificates of {@code message} have been added or queued. */
  public void onPart(int senderIndex, Message.Part message) {
    BlockPart part = message.part();
    PartId id = part.id();
    // After a pause a node can read parts before the certificates of many earlier views.
    boolean isNear =
        id.isOutline()
            ? relay.isWithinLead(id.view())
            : Views.getWindow(id.view()) <= certificates.getCurrentWindow() + 1
                && relay.isLeaderDue(Views.getWindow(id.view()));
    if (context.selfIndex < 0 || !isNear || isObsolete(id.view())) {
      return;
    }
    int leaderIndex = context.schedule.getLeader(Views.getWindow(id.view()));
    ViewState state = statesByView.computeIfAbsent(id.view(), _ -> new ViewState());
    int gatewayBit = 2 * id.index() + message.gatewayPath();
    boolean isGateway =
        message.gatewayPath() >= 0
            && senderIndex == leaderIndex
            && !state.gatewayBits.get(gatewayBit)
            && (id.isOutline() || !context.isLeader(certificates.getCurrentWindow()));
    boolean isNew = !state.receivedIndexes.get(id.index());
    boolean isKnownBlock = state.assembly != null && state.assembly.part.equals(part);
    // A second outline can prove that its leader signed two blocks.
    if (!(isNew || isGateway || id.isOutline())
        || leaderIndex == context.selfIndex
        || !(id.isOutline() || hasSpace(Views.getWindow(id.view())))
        || !(isKnownBlock || authenticatePart(senderIndex, leaderIndex, part))) {
      return;
    }
    state.receivedIndexes.set(id.index());
    if (isGateway) {
      state.gatewayBits.set(gatewayBit);
    }
    int gatewayPath = isGateway ? message.gatewayPath() : -1;
    if (!id.isOutline()) {
      state.byteCount += Math.max(MIN_CHARGED_BYTES, part.payload().length);
      onInputs(senderIndex, state, part, gatewayPath, isNew);
      return;
    }
    BlockOutline outline = isKnownBlock ? null : decodeOutline(part, leaderIndex);
    if (isNew && outline != null) {
      state.assembly = new BlockAssembly(context, store, part, outline);
    }
    BlockAssembly assembly = state.assembly;
    if (assembly != null && (isNew || isKnownBlock)) {
      assembly.addRecipients(
          relay.forwardOutline(part, assembly.outline.header(), gatewayPath, isNew));
      // A leader serves only its gateways and its successor.
      if (senderIndex == leaderIndex
          ? isGateway || context.isLeader(Views.getWindow(id.view()) + 1)
          : relay.isOnPath(senderIndex, id.view())) {
        assembly.addSource(senderIndex);
      }
      if (isNew && assembly.isComplete()) {
        completeBlock(senderIndex, state, assembly);
      }
    }
  }

  private boolean hasSpace(long window) {
    int byteCount = 0;
    for (ViewState state :
        statesByView.subMap(Views.getFirstView(window), Views.getFirstView(window + 1)).values()) {
      byteCount += state.byteCount;
    }
    return byteCount
        < (window > certificates.getCurrentWindow() ? MAX_NEXT_WINDOW_BYTES : MAX_WINDOW_BYTES);
  }

  private boolean authenticatePart(int senderIndex, int leaderIndex, BlockPart part) {
    if (!part.key().equals(verifiedKeysByNode.get(leaderIndex))
        && !part.key().verify(context.replica.scheme(), context.epoch, leaderIndex)) {
      return false; // An honest sender expects another leader while one of the two lacks a commit.
    }
    boolean isValid = part.verify(context.replica.scheme(), context.epoch.id());
    if (isValid) {
      verifiedKeysByNode.put(leaderIndex, part.key());
    } else {
      context.ignoreNode(senderIndex, part.id() + " is not signed by its leader");
    }
    return isValid;
  }

  private void onInputs(
      int senderIndex, ViewState state, BlockPart part, int gatewayPath, boolean isNew) {
    BlockAssembly assembly = state.assembly;
    // If a relay had to request a part, then so had its half of the group.
    boolean isRequested = assembly != null && assembly.hasRequested(senderIndex, part.id());
    int[] recipients = relay.forwardInputs(senderIndex, part, gatewayPath, isNew && !isRequested);
    if (!isNew) {
      return;
    }
    Optional<BodySegment> segment = decodePayload(part, BodySegment::read);
    store.addPart(part, segment.orElse(null));
    segment.ifPresent(decoded -> executor.onSegment(part.id().view(), decoded));
    if (assembly != null && assembly.addPart(part, recipients)) {
      completeBlock(senderIndex, state, assembly);
    }
  }

  /** Returns null unless the header is that of the part's view, and signed by its leader. */
  private @Nullable BlockOutline decodeOutline(BlockPart part, int leaderIndex) {
    BlockOutline outline = decodePayload(part, BlockOutline::read).orElse(null);
    if (outline == null) {
      return null;
    }
    BlockHeader header = outline.header();
    SignedClaim.OfVote claim = outline.toClaim();
    if (header.epoch() != context.getEpochNumber()
        || header.view() != part.id().view()
        || header.leaderIndex() != leaderIndex
        || !claim.verify(context.replica.scheme(), context.epoch)) {
      return null;
    }
    detector.addProposal(leaderIndex, claim);
    return outline;
  }

  /** A malformed payload is the fault of the leader, and not of the node that forwarded it. */
  private static <T> Optional<T> decodePayload(BlockPart part, Function<ByteReader, T> readValue) {
    try {
      return Optional.of(ByteReader.decode(part.payload(), readValue));
    } catch (DecodingException e) {
      return Optional.empty();
    }
  }

  private void completeBlock(int senderIndex, ViewState state, BlockAssembly assembly) {
    BlockHeader header = assembly.outline.header();
    if (tree.find(header.computeHash()) != null
        || header.view() <= certificates.getCommittedView()) {
      relay.onBlockRelayed(header.view());
      return;
    }
    assembly
        .assembleBlock()
        .ifPresent(
            signed -> {
              state.assembledHash = signed.block().hash();
              onAssembled.accept(senderIndex, signed);
              executor.onAssembled(assembly.outline, signed.block().hash());
            });
  }

  /** Continues with the parts that have waited for the execution of their block's parent. */
  public void onBlockExecuted() {
    executor.scheduleExecution();
  }

  public void onRequest(int senderIndex, Message.PartRequest request) {
    ViewState state = statesByView.get(request.view());
    if (state != null && state.assembly != null) {
      state.assembly.serveRequest(senderIndex, request.partIds());
    }
  }

  void addOwnInputs(BlockPart part) {
    store.addPart(part, null);
  }

  void addOwnBlock(BlockPart part, BlockOutline outline, int[] recipients) {
    BlockAssembly assembly = new BlockAssembly(context, store, part, outline);
    assembly.addRecipients(recipients);
    statesByView.computeIfAbsent(part.id().view(), _ -> new ViewState()).assembly = assembly;
  }

  /**
   * Returns a check for a worker, with the result of {@code Ledger.verifySignatures}. If the block
   * was assembled here, most of its inputs have been verified already.
   */
  public Supplier<Boolean> createSignatureCheck(Block block) {
    ViewState state = statesByView.get(block.view());
    Supplier<Boolean> partCheck =
        state != null && state.assembly != null && block.hash().equals(state.assembledHash)
            ? state.assembly.createSignatureCheck()
            : () -> false;
    return () -> partCheck.get() || context.replica.ledger().verifySignatures(context.epoch, block);
  }

  /**
   * Returns whether neither this node nor a peer that it serves still needs the parts of a view.
   */
  private boolean isObsolete(long view) {
    long finalView =
        context.isReplaying() ? certificates.getFinalizedView() : certificates.getCommittedView();
    return view + RETAINED_VIEW_COUNT <= finalView
        || Views.getWindow(view) < Views.getWindow(finalView)
        || Views.getWindow(view) < certificates.getCurrentWindow() - 1
        || (Views.getWindow(view) < certificates.getCurrentWindow()
            && view > certificates.getNotarizedView());
  }

  void removeObsoleteViews() {
    statesByView.keySet().removeIf(this::isObsolete);
    store.removeViews(this::isObsolete);
  }
}
