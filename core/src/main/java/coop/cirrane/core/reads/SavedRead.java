package coop.cirrane.core.reads;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.json.SavedReadDocument;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * The proofs of one read, in the order in which {@link ValueReader} asks for them.
 *
 * @param transitions from the genesis to the last epoch that the proofs need
 */
public record SavedRead(
    int version, ReadRequest request, List<ValueProof> proofs, List<EpochTransition> transitions) {
  public static final int FORMAT_VERSION = 1;

  public SavedRead {
    checkArgument(version == FORMAT_VERSION, "version must be %s, got %s", FORMAT_VERSION, version);
    checkArgument(
        request != null && proofs != null && !proofs.isEmpty() && transitions != null,
        "request, proofs or transitions is missing");
    checkArgument(
        proofs.stream().allMatch(proof -> proof.transitions().isEmpty()),
        "the transitions of each of proofs must be empty");
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static SavedRead fromJsonFields(SavedReadDocument document) {
    SavedReadDocument.Request fields = document.request();
    ReadRequest request =
        new ReadRequest(
            ReadRequest.Kind.valueOf(fields.kind().name()),
            fields.type(),
            fields.key(),
            ReadRequest.toNullable(fields.atMs()),
            ReadRequest.toNullable(fields.minTimeMs()));
    return new SavedRead(FORMAT_VERSION, request, document.proofs(), document.transitions());
  }

  @JsonValue
  SavedReadDocument toJsonFields() {
    return new SavedReadDocument(
        new SavedReadDocument.Request(
            SavedReadDocument.Kind.valueOf(request.kind().name()),
            request.type(),
            request.key(),
            ReadRequest.toOptional(request.atMs()),
            ReadRequest.toOptional(request.minTimeMs())),
        proofs,
        transitions);
  }

  public static SavedRead fromProof(ValueProof proof) {
    return new SavedRead(
        FORMAT_VERSION,
        ReadRequest.fromQuery(proof.query()),
        List.of(proof.withTransitions(List.of())),
        proof.transitions());
  }

  /** Returns what a file holds: one {@link ValueProof} if that has the same meaning, else this. */
  public Object toDocument() {
    ValueProof first = proofs.getFirst().withTransitions(transitions);
    return fromProof(first).equals(this) && transitions.size() == first.head().header().epoch()
        ? first
        : this;
  }

  /**
   * Returns what {@code read} derives from all the proofs. {@code verifier} must know the epochs of
   * their heads.
   */
  public <T> T replay(ReceiptVerifier verifier, Function<ValueReader, T> read) {
    Iterator<ValueProof> remaining = proofs.iterator();
    VerifyingSource.ProofSupplier supplier =
        new VerifyingSource.ProofSupplier() {
          @Override
          public ValueProof fetchProof(
              ValueQuery query, OptionalLong height, OptionalLong beforeIndex) {
            check(remaining.hasNext(), "the proof is incomplete: its answer needs a further page");
            return remaining.next();
          }

          @Override
          public List<EpochTransition> fetchTransitions(long epochNumber) {
            return transitions.stream().limit(epochNumber).toList();
          }

          @Override
          public boolean isEquivalent(ValueQuery query, ValueQuery provedQuery) {
            return removePaging(query).equals(removePaging(provedQuery));
          }
        };
    VerifyingSource source =
        new VerifyingSource(verifier, proofs.getFirst().head().header(), supplier, _ -> {});
    T result = read.apply(new ValueReader(source, ReadRequest.toOptional(request.minTimeMs())));
    check(!remaining.hasNext(), "the file has proofs that its request does not need");
    return result;
  }

  /**
   * The size of a page changes no answer, and a list without schedules marks them as incomplete.
   */
  private static ValueQuery removePaging(ValueQuery query) {
    return switch (query) {
      case ValueQuery.Value _ -> query;
      case ValueQuery.Keys keys ->
          new ValueQuery.Keys(keys.prefix(), keys.from(), 1, keys.timeMs());
      case ValueQuery.History history ->
          new ValueQuery.History(history.key(), history.beforeVersion(), 1);
    };
  }
}
