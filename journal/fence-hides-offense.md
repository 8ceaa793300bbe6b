# Three ways in which a holder missed a pair of records

**Found by** random simulation seeds, as `EVIDENCE_DELAY`: 9100669, 11002616 and 11010662 at `b0e9545e`. In each, honest nodes held two conflicting records with one anchor, and the ledger got no offense.

| Cause | Fix |
| --- | --- |
| A record had numbers above its anchor. After a restart the holder had no recent hashes, compared the anchor with the opening of the highest number, and called it void. A void record is not compared with the tallies. | Such an anchor is unknown, and the stored block decides |
| One record agreed with the tally and was dropped. The counted ballot came after a fence, so the other record gave only a conflict without blame, which also stopped its forwarding. | A record is dropped only if its anchor is known to be final and its numbers were opened after the voter's last fence. A conflict without blame ends no forwarding. |
| The comparison of held records stopped after eight pairs with different anchors, and skipped the pairs with one anchor too | The limit covers only pairs that need stored blocks |

The third was found by `DurableSignatureTest`, once the first fix had turned its padding from void to unknown.

The cost for honest nodes: a record on a page from before its signer's last restart, which the holder did not see in a block, is kept for the retention period and sent to four nodes.
