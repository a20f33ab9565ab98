let frame: HTMLIFrameElement | undefined;

/**
 * Returns an RTCPeerConnection class whose sockets follow the default route to a new address. Chromium binds sockets
 * to the wildcard address only for a document that may not capture, and otherwise reports a new address 2 s late.
 */
export function getUnboundConnectionClass(): typeof RTCPeerConnection {
  if (!frame?.isConnected) {
    frame = document.createElement("iframe");
    frame.allow = "camera 'none'; microphone 'none'";
    frame.style.display = "none";
    document.head.append(frame);
  }
  return (frame.contentWindow?.window ?? window).RTCPeerConnection;
}
