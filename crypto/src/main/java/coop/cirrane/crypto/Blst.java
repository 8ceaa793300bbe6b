package coop.cirrane.crypto;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BOOLEAN;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import supranational.blst.P1;

/**
 * Downcall handles for the functions of blst.h. The jblst artifact supplies and loads the library;
 * its Java classes expose neither batch addition nor the multi-pair Miller loop.
 */
final class Blst {
  static final int SUCCESS = 0;
  static final int SCALAR_SIZE = 32;
  static final int P1_AFFINE_SIZE = 96;
  static final int P1_SIZE = 144;
  static final int P2_AFFINE_SIZE = 192;
  static final int P2_SIZE = 288;
  static final int FP12_SIZE = 576;

  static {
    // The first jblst call loads the native library into this class loader.
    P1.generator();
  }

  private static final FunctionDescriptor CONVERT = FunctionDescriptor.ofVoid(ADDRESS, ADDRESS);
  private static final FunctionDescriptor PARSE = FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS);
  private static final FunctionDescriptor TEST = FunctionDescriptor.of(JAVA_BOOLEAN, ADDRESS);
  private static final FunctionDescriptor SUM =
      FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_LONG);

  static final MethodHandle KEYGEN =
      link(
          "blst_keygen",
          FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG));
  static final MethodHandle SK_TO_PK = link("blst_sk_to_pk_in_g2", CONVERT);
  static final MethodHandle SIGN =
      link("blst_sign_pk_in_g2", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS));
  static final MethodHandle HASH_TO_G1 =
      link(
          "blst_hash_to_g1",
          FunctionDescriptor.ofVoid(
              ADDRESS, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG));

  static final MethodHandle P1_DESERIALIZE = link("blst_p1_deserialize", PARSE);
  static final MethodHandle P1_SERIALIZE = link("blst_p1_serialize", CONVERT);
  static final MethodHandle P1_COMPRESS = link("blst_p1_compress", CONVERT);
  static final MethodHandle P1_TO_AFFINE = link("blst_p1_to_affine", CONVERT);
  static final MethodHandle P1_AFFINE_IN_G1 = link("blst_p1_affine_in_g1", TEST);
  static final MethodHandle P1_AFFINE_IS_INF = link("blst_p1_affine_is_inf", TEST);
  static final MethodHandle P1_FROM_AFFINE = link("blst_p1_from_affine", CONVERT);
  static final MethodHandle P1_ADD_OR_DOUBLE =
      link("blst_p1_add_or_double", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS));
  static final MethodHandle P1_MULT =
      link("blst_p1_mult", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS, JAVA_LONG));
  static final MethodHandle P1S_ADD = link("blst_p1s_add", SUM);

  static final MethodHandle P2_UNCOMPRESS = link("blst_p2_uncompress", PARSE);
  static final MethodHandle P2_COMPRESS = link("blst_p2_compress", CONVERT);
  static final MethodHandle P2_TO_AFFINE = link("blst_p2_to_affine", CONVERT);
  static final MethodHandle P2_AFFINE_IN_G2 = link("blst_p2_affine_in_g2", TEST);
  static final MethodHandle P2_AFFINE_IS_INF = link("blst_p2_affine_is_inf", TEST);
  static final MethodHandle P2S_ADD = link("blst_p2s_add", SUM);

  static final MethodHandle MILLER_LOOP_N =
      link("blst_miller_loop_n", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, ADDRESS, JAVA_LONG));
  static final MethodHandle FINAL_EXP = link("blst_final_exp", CONVERT);
  static final MethodHandle FP12_IS_ONE = link("blst_fp12_is_one", TEST);

  private Blst() {}

  private static MethodHandle link(String name, FunctionDescriptor descriptor) {
    return Linker.nativeLinker()
        .downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), descriptor);
  }
}
