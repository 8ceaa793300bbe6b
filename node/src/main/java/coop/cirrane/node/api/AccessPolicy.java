package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Checks the Host, Origin and Authorization headers. */
final class AccessPolicy {
  private static final String BEARER_PREFIX = "Bearer ";

  private final boolean isLoopbackOnly;
  private final List<String> allowedHosts;
  private final Digest tokenHash;

  AccessPolicy(boolean isLoopbackOnly, List<String> allowedHosts, String operatorToken) {
    checkArgument(
        operatorToken.length() >= 16,
        "the operator token must have at least 16 characters, got %s",
        operatorToken.length());
    this.isLoopbackOnly = isLoopbackOnly;
    this.allowedHosts = List.copyOf(allowedHosts);
    tokenHash = hashToken(operatorToken);
  }

  /** Throws {@link ApiException} unless the request may proceed. */
  void checkRequest(HttpHeaders headers, String path, boolean isOperatorOnly) {
    String host = headers.get(HttpHeaderNames.HOST, "");
    // A web page reaches a private listener under its own origin by rebinding its DNS name.
    if ((isOperatorOnly || isLoopbackOnly) && !isAllowedHost(host)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN,
          "Host must be localhost, an IP address or one of the node's allowed hosts, got \""
              + host
              + "\"");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    // A browser sends Origin for the explorer's scripts, and a reverse proxy may have replaced
    // Host. It sends Sec-Fetch-Site only to HTTPS and localhost. Another origin's page can set
    // X-Requested-With only after a preflight request, which lacks that header and is refused.
    if (origin != null
        && !path.startsWith("/explorer/")
        && !path.startsWith("/verifier-js/")
        && !"same-origin".equals(headers.get("sec-fetch-site"))
        && !"cirrane-explorer".equals(headers.get("x-requested-with"))
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      throw new ApiException(
          ErrorCode.FORBIDDEN, "Origin must be absent or match Host, got \"" + origin + "\"");
    }
    if (isOperatorOnly && !hasOperatorToken(headers.get(HttpHeaderNames.AUTHORIZATION, ""))) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED,
          "this route needs the node's operator token in the header \"Authorization: Bearer TOKEN\"");
    }
  }

  private boolean isAllowedHost(String hostHeader) {
    String host = HostAndPort.fromString(hostHeader).getHost();
    return host.equalsIgnoreCase("localhost")
        || InetAddresses.isInetAddress(host)
        || allowedHosts.stream().anyMatch(host::equalsIgnoreCase);
  }

  /** Compares hashes, so that the time taken reveals nothing about the token. */
  private boolean hasOperatorToken(String authorization) {
    return authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        && hashToken(authorization.substring(BEARER_PREFIX.length())).equals(tokenHash);
  }

  private static Digest hashToken(String token) {
    return Digest.hash(token.getBytes(StandardCharsets.UTF_8));
  }
}
