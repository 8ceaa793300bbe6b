package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects a request's body, and answers an oversized one with a JSON error. */
final class RequestAggregator extends HttpObjectAggregator {
  RequestAggregator() {
    super(ApiLimits.MAX_REQUEST_BYTES);
  }

  /** Leaves the refusal of an oversized body to {@link #handleOversizedMessage}. */
  @Override
  protected @Nullable Object newContinueResponse(
      HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
    return HttpUtil.getContentLength(start, 0L) > maxContentLength
        ? null
        : super.newContinueResponse(start, maxContentLength, pipeline);
  }

  /** The connection stays open while the body is discarded, so that the client reads the error. */
  @Override
  protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
    ApiError error =
        new ApiError(
            ErrorCode.TOO_LARGE,
            "the request body must have at most " + maxContentLength() + " bytes");
    FullHttpResponse response = HttpConnection.encodeResponse(ApiResponse.createError(error));
    HttpUtil.setKeepAlive(response, false); // The close would otherwise cut off a later request.
    context.writeAndFlush(response);
    context.executor().schedule(() -> context.close(), 1, TimeUnit.SECONDS);
  }
}
