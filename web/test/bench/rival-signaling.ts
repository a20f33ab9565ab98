// Usage: rival-signaling.ts ADDRESS PEM_PATH [UPSTREAM_PORT]. Serves TLS on port 443 of ADDRESS. With UPSTREAM_PORT
// it forwards to that loopback port. Without, it gives each role of the plain page the other's newest message.

import { readFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import https from "node:https";
import { connect } from "node:net";
import { pipeline } from "node:stream";
import tls from "node:tls";
import { WebSocketServer, type WebSocket } from "ws";

const [address, pemPath = "", upstreamPort] = process.argv.slice(2);
const options = { key: readFileSync(pemPath), cert: readFileSync(pemPath), noDelay: true };
const sockets = new Map<string, WebSocket>();
const newestMessages = new Map<string, string>();

function forwardConnection(socket: tls.TLSSocket): void {
  pipeline(
    socket,
    connect({ host: "127.0.0.1", port: Number(upstreamPort), noDelay: true }),
    socket,
    (): void => void socket.destroy(),
  );
}

function relayMessages(socket: WebSocket, { url: path = "" }: IncomingMessage): void {
  const otherPath = path === "/field" ? "/expert" : "/field";
  const pending = newestMessages.get(otherPath);
  sockets.set(path, socket.on("error", console.error));
  if (pending) socket.send(pending);
  socket.on("message", (data: Buffer): void => {
    if (data.toString() === "ping") {
      socket.send("pong");
      return;
    }
    newestMessages.set(path, data.toString());
    sockets.get(otherPath)?.send(data.toString());
  });
}

if (upstreamPort) tls.createServer(options, forwardConnection).listen(443, address);
else new WebSocketServer({ server: https.createServer(options).listen(443, address) }).on("connection", relayMessages);
