package coop.cirrane.simulation.invariant;

import coop.cirrane.consensus.host.PagePolicy;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.Processor;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The memory that is reachable from an object, found by reflection, so that a new structure in the
 * replica counts without being named here. The simulated host and the store are left out.
 */
public record RetainedMemory(long byteCount, long objectCount) {
  /** Blocks of this size can share their body in the simulator, but not in a real node. */
  public static final int SHARED_BODY_BYTES = 1 << 20;

  private static final int OBJECT_BYTES = 24;
  private static final int ELEMENT_BYTES = 24;

  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> owner = type; !owner.getModule().isNamed(); owner = owner.getSuperclass()) {
            for (Field field : owner.getDeclaredFields()) {
              if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
                field.setAccessible(true);
                fields.add(field);
              }
            }
          }
          return fields;
        }
      };

  public static RetainedMemory measure(Object... roots) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>(4_096));
    Set<Digest> largeBlockHashes = new HashSet<>();
    List<Object> pending = new ArrayList<>(List.of(roots));
    long byteCount = 0;
    while (!pending.isEmpty()) {
      Object object = pending.removeLast();
      if (object == null || isExcluded(object) || !visited.add(object)) {
        continue;
      }
      if (object instanceof Block block && block.getBodyByteCount() >= SHARED_BODY_BYTES) {
        byteCount += largeBlockHashes.add(block.hash()) ? block.getBodyByteCount() : 0;
      } else {
        byteCount += OBJECT_BYTES + addReferences(object, pending);
      }
    }
    return new RetainedMemory(byteCount, visited.size());
  }

  private static boolean isExcluded(Object object) {
    return object instanceof Enum<?>
        || object instanceof NodeProcess
        || object instanceof SimulatedCluster
        || object instanceof SimulatedNode
        || object instanceof SimulatedClient
        || object instanceof SimulatedDisk
        || object instanceof LedgerStore
        || object instanceof SignatureScheme
        || object instanceof Processor
        || object instanceof PagePolicy;
  }

  /** Returns the bytes of the contents of {@code object}. */
  private static long addReferences(Object object, List<Object> pending) {
    int previousSize = pending.size();
    if (!object.getClass().isArray() && !object.getClass().getModule().isNamed()) {
      for (Field field : REFERENCE_FIELDS.get(object.getClass())) {
        try {
          pending.add(field.get(object));
        } catch (IllegalAccessException e) {
          throw new LinkageError("cannot read " + field, e);
        }
      }
      return (long) Long.BYTES * (pending.size() - previousSize);
    }
    switch (object) {
      case byte[] bytes -> {
        return bytes.length;
      }
      case ByteBuffer buffer when buffer.hasArray() -> pending.add(buffer.array());
      case String text -> {
        return text.length();
      }
      case BitSet bits -> {
        return bits.size() / Byte.SIZE;
      }
      case Object[] array -> Collections.addAll(pending, array);
      case Collection<?> collection -> pending.addAll(collection);
      case Map<?, ?> map -> {
        pending.addAll(map.keySet());
        pending.addAll(map.values());
      }
      case Optional<?> optional -> optional.ifPresent(pending::add);
      case AtomicReference<?> reference -> pending.add(reference.get());
      default -> {
        return object.getClass().isArray() ? (long) Long.BYTES * Array.getLength(object) : 0;
      }
    }
    return (long) ELEMENT_BYTES * (pending.size() - previousSize);
  }
}
