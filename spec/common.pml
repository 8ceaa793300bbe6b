/*
 * Weights, quorums and named assertions shared by the models.
 *
 * A set of honest nodes is a bit mask. The Byzantine node signs every statement, so its weight
 * counts toward every certificate. With the default weights (total 10, quorum 7), node 0 needs any
 * one other honest node, and a quorum without node 0 needs all three others.
 */

#define HONEST_COUNT 4
#define ALL_HONEST_NODES ((1 << HONEST_COUNT) - 1)

#ifdef FAULT_BYZANTINE_ABOVE_ONE_THIRD
#define HEAVIEST_WEIGHT 2
#define BYZANTINE_WEIGHT 4
#else
#define HEAVIEST_WEIGHT 3
#define BYZANTINE_WEIGHT 3
#endif

#define TOTAL_WEIGHT (HEAVIEST_WEIGHT + 2 + 1 + 1 + BYZANTINE_WEIGHT)

#ifdef FAULT_QUORUM_ONE_UNIT_TOO_SMALL
#define QUORUM_WEIGHT (2 * TOTAL_WEIGHT / 3)
#else
#define QUORUM_WEIGHT (2 * TOTAL_WEIGHT / 3 + 1)
#endif

#define get_maximum(first, second) (first > second -> first : second)
#define has_member(set, index) (((set) >> (index)) & 1)
#define add_member(set, index) set = set | (1 << (index))

/* The arguments after `signers` are the node indexes in descending order of weight. */
#define is_ranked_quorum(signers, first, second, third, fourth) \
  (HEAVIEST_WEIGHT * has_member(signers, first) + 2 * has_member(signers, second) + \
   has_member(signers, third) + has_member(signers, fourth) + BYZANTINE_WEIGHT >= QUORUM_WEIGHT)

#define is_quorum(signers) is_ranked_quorum(signers, 0, 1, 2, 3)

/* The next epoch reverses the weights, so its quorums need not intersect those of the first. */
#define is_next_epoch_quorum(signers) is_ranked_quorum(signers, 3, 2, 1, 0)

/*
 * A property is a constant in the asserted expression, so that Spin's report names it. If
 * CHECKED_PROPERTY names one, the others are ignored, so the result does not depend on search order.
 */
#define declare_property(name) byte name = __COUNTER__ + 1
#ifdef CHECKED_PROPERTY
#define check_property(name, condition) assert(name && (name != CHECKED_PROPERTY || (condition)))
#else
#define check_property(name, condition) assert(name && (condition))
#endif
