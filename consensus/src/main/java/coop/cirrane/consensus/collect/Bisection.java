package coop.cirrane.consensus.collect;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Finds the elements that make a check of a whole list fail. */
public final class Bisection {
  private Bisection() {}

  /**
   * Returns the invalid elements, in about 2 log2(size) checks for each. Requires that {@code
   * areValid} is false for {@code elements}. A part that passes its check is not searched.
   */
  public static <T> List<T> findInvalidElements(List<T> elements, Predicate<List<T>> areValid) {
    if (elements.size() <= 1) {
      return elements;
    }
    List<T> invalidElements = new ArrayList<>();
    for (List<T> half : Lists.partition(elements, Math.ceilDiv(elements.size(), 2))) {
      if (!areValid.test(half)) {
        invalidElements.addAll(findInvalidElements(half, areValid));
      }
    }
    return invalidElements;
  }
}
