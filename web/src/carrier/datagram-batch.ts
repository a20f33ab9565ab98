// The engine advances once for a group of datagrams, so they cross in batches. The other half is
// internal/peer/browser/wasm/datagrams.go. A record is a path ID, a route ID and a length, then the datagram.

/** Three little-endian 32-bit integers. */
const HEADER_SIZE = 12;
const BATCH_CAPACITY = 1 << 20;

export class DatagramBatch {
  private readonly bytes = new Uint8Array(BATCH_CAPACITY);
  private readonly view = new DataView(this.bytes.buffer);
  private size: number = 0;

  /** A full batch drops the datagram, as a socket's buffer does. */
  appendDatagram(pathId: number, routeId: number, datagram: Uint8Array): void {
    const { size, view } = this;
    if (size + HEADER_SIZE + datagram.length > BATCH_CAPACITY) return;
    view.setUint32(size, pathId, true);
    view.setUint32(size + 4, routeId, true);
    view.setUint32(size + 8, datagram.length, true);
    this.bytes.set(datagram, size + HEADER_SIZE);
    this.size += HEADER_SIZE + datagram.length;
  }

  /** Returns the appended records, which the next append overwrites. */
  takeRecords(): Uint8Array {
    const { size } = this;
    this.size = 0;
    return this.bytes.subarray(0, size);
  }
}

/** Passes a copy of each datagram in `records` to `visit`. */
export function readDatagrams(records: Uint8Array, visit: (routeId: number, datagram: ArrayBuffer) => void): void {
  const view = new DataView(records.buffer, records.byteOffset, records.length);
  for (let offset = 0; offset < records.length;) {
    const end = offset + HEADER_SIZE + view.getUint32(offset + 8, true);
    visit(view.getUint32(offset + 4, true), records.slice(offset + HEADER_SIZE, end).buffer);
    offset = end;
  }
}
