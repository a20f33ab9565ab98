// The signaling part of the WebAssembly module's interface.

export interface SignalingInputs {
  tokenFetched(token: string): void;
  urlsFetched(urls: string[]): void;
  socketOpened(socketId: number): void;
  socketClosed(socketId: number, cause: string): void;
  messageReceived(socketId: number, message: Uint8Array): void;
  rendezvousPacketReceived(linkId: number, packet: Uint8Array): void;
}

export interface SignalingCommands {
  openRendezvous(linkId: number, turnUrls: string[]): void;
  sendRendezvous(linkId: number, packet: Uint8Array): void;
  closeRendezvous(linkId: number): void;
  dialSocket(socketId: number, url: string): void;
  closeSocket(socketId: number): void;
  sendMessage(socketId: number, message: Uint8Array): void;
}

export interface SignalingPageApi {
  fetchToken(): void;
  fetchUrls(): void;
}
