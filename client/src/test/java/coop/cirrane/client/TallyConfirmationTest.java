package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Collections2;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each tally is one character per node: y, n, or - without a ballot. */
class TallyConfirmationTest {
  private static Tally.Vote createVote(int index, char character, boolean isLate) {
    Choice choice = character == '-' ? Choice.BLANK : character == 'y' ? Choice.YES : Choice.NO;
    return isLate && choice != Choice.BLANK
        ? new Tally.Vote("n" + index, "m", 1, Choice.BLANK, choice)
        : new Tally.Vote("n" + index, "m", 1, choice, null);
  }

  private static TallyResponse createResponse(String choices, boolean isLate) {
    List<Tally.Vote> votes =
        IntStream.range(0, choices.length())
            .mapToObj(index -> createVote(index, choices.charAt(index), isLate))
            .toList();
    Outcome outcome = isLate ? Outcome.WITHDRAWN : null;
    return new TallyResponse(
        new Tally(Digest.hash(new byte[0]), outcome, null, 0, 0, 0, 0, 0, 3, 4, votes),
        null,
        null,
        List.of());
  }

  private static void assertResultInEachOrder(String answers, String expected) {
    for (boolean isLate : List.of(false, true)) {
      for (List<String> order : Collections2.permutations(List.of(answers.split(" ", -1)))) {
        Reports<TallyResponse> reports = new Reports<>(TallyRules.CONFIRMATION);
        List<Reports.Report<TallyResponse>> results = new ArrayList<>();
        for (String answer : order) {
          URI node = URI.create("http://n%d.invalid".formatted(reports.getNodes().size()));
          reports
              .addReport(new Reports.Value<>(node, createResponse(answer, isLate)))
              .ifPresent(results::add);
        }
        assertEquals(
            createResponse(expected, isLate),
            ((Reports.Value<TallyResponse>) reports.selectNewest(results.getFirst())).value(),
            order.toString());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "y-y- -ny- -ny-, -ny-",
    "y-yy -ny- -ny-, -ny-",
    "yny- nny- nny-, nny-",
    "--y- -ny- -nyy, -nyy"
  })
  void keepsEachBallotThatTheHonestNodesReport(String answers, String expected) {
    assertResultInEachOrder(answers, expected);
  }

  @ParameterizedTest
  @CsvSource("yny- -ny- -ny-, yny-")
  void knownIssueAFaultyNodeAddsASignedBallotThatTheChainLacks(String answers, String expected) {
    assertResultInEachOrder(answers, expected);
  }
}
