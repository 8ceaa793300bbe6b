package coop.cirrane.node.explorer;

import com.google.common.io.Files;
import com.google.common.io.Resources;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.node.api.ApiResponse;
import coop.cirrane.node.api.Router;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Serves the explorer's files from the class path, at their paths in the repository. */
public final class ExplorerRoutes {
  private static final List<String> DIRECTORIES =
      List.of("explorer/", "explorer/src/", "verifier-js/src/");
  private static final Pattern FILE_NAME = Pattern.compile("[a-z0-9-]+\\.[a-z]+");
  private static final Map<String, String> CONTENT_TYPE_BY_EXTENSION =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private ExplorerRoutes() {}

  public static void register(Router router) {
    // Locations are relative, so that a proxy can serve the node under a path prefix.
    addRedirect(router, "/", "explorer/");
    addRedirect(router, "/explorer", "explorer/");
    router.addPageRoute("/explorer/", _ -> readFile("explorer/", "index.html"));
    for (String directory : DIRECTORIES) {
      router.addPageRoute(
          "/" + directory + "{file}", request -> readFile(directory, request.getText("file")));
    }
  }

  private static void addRedirect(Router router, String path, String location) {
    router.addPageRoute(
        path, _ -> new ApiResponse.Content(302, Map.of("location", location), new byte[0]));
  }

  private static ApiResponse readFile(String directory, String fileName) {
    String contentType = CONTENT_TYPE_BY_EXTENSION.get(Files.getFileExtension(fileName));
    URL resource =
        FILE_NAME.matcher(fileName).matches()
            ? ExplorerRoutes.class.getResource(directory + fileName)
            : null;
    if (contentType == null || resource == null) {
      throw new ApiException(ErrorCode.NOT_FOUND, "/" + directory + " has no file " + fileName);
    }
    try {
      return ApiResponse.createContent(200, contentType, Resources.toByteArray(resource))
          .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
          .withHeader("referrer-policy", "no-referrer");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
