package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.json.ProofTree;
import java.io.IOException;

/** Bounds untrusted JSON before it is parsed: a tree can take 50 times the bytes of its text. */
public final class JsonTokens {
  private JsonTokens() {}

  /** Throws {@link IllegalArgumentException} if {@code json} has too many tokens. */
  public static void checkCount(byte[] json, int maxTokenCount) {
    checkCount(json, maxTokenCount, false);
  }

  /**
   * Like {@link #checkCount}, for a text that is read as a {@link ProofTree}. That decodes the
   * transitions and the proofs of a saved read one at a time, so each has the limit to itself.
   */
  public static void checkProofCount(byte[] json, int maxTokenCount) {
    checkCount(json, maxTokenCount, true);
  }

  private static void checkCount(byte[] json, int maxTokenCount, boolean isProof) {
    if (json.length <= maxTokenCount) {
      return;
    }
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      int count = 0;
      int countBeforeElement = 0;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        checkArgument(
            ++count <= maxTokenCount, "the JSON text must have at most %s tokens", maxTokenCount);
        JsonStreamContext context = parser.getParsingContext();
        if (isProof && token == JsonToken.START_OBJECT && isDecodedList(context.getParent())) {
          countBeforeElement = count - 1;
        } else if (isProof && token == JsonToken.END_OBJECT && isDecodedList(context)) {
          count = countBeforeElement;
        }
      }
    } catch (IOException _) {
      // The caller's parser stops at the same token, and reports the syntax error.
    }
  }

  private static boolean isDecodedList(JsonStreamContext context) {
    if (!context.inArray() || context.getParent().inRoot()) {
      return false;
    }
    String name = context.getParent().getCurrentName();
    JsonStreamContext outer = context.getParent().getParent();
    if (!"transitions".equals(name)) {
      return "proofs".equals(name) && outer.inRoot();
    }
    return outer.inRoot() || ("proof".equals(outer.getCurrentName()) && outer.getParent().inRoot());
  }
}
