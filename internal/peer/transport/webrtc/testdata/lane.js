// Replaces each outgoing audio frame by a datagram, and reports each incoming one.
onrtctransform = async ({ transformer: { readable, writable, options } }) => {
  const writer = writable.getWriter();
  for await (const frame of readable) {
    if (options.datagram) {
      frame.data = options.datagram.slice().buffer;
      writer.write(frame);
    } else {
      postMessage(frame.data);
    }
  }
};
