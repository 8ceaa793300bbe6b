package coop.cirrane.core.json;

import coop.cirrane.core.receipt.ConsistencyProof;
import coop.cirrane.core.receipt.ReceiptBundle;

/** The JSON form of a consistency proof. */
final class ConsistencyForm {
  private ConsistencyForm() {}

  static void writeProof(FieldWriter out, ConsistencyProof proof) {
    out.putVersion()
        .putObject("old_head", proof.oldHead(), VoteForms::writeHead)
        .putObject("new_head", proof.newHead(), VoteForms::writeHead)
        .putDigests("path", proof.path())
        .putObjects("transitions", proof.transitions(), EpochForms::writeTransition);
  }

  static ConsistencyProof readProof(FieldReader in) {
    in.checkVersion();
    return new ConsistencyProof(
        in.getObject("old_head", VoteForms::readHead),
        in.getObject("new_head", VoteForms::readHead),
        in.getDigests("path"),
        in.getObjects(
            "transitions", ReceiptBundle.MAX_TRANSITION_COUNT, EpochForms::readTransition));
  }
}
