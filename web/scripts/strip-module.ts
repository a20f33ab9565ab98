// Removes from a Go WebAssembly module the tables that only tracebacks read: function names, file names and line
// numbers. The linker has no flag for that. A panic still prints its message and program counters.
//
// The layouts are those of runtime.pcHeader and runtime._func since Go 1.20, which PCLNTAB_MAGIC identifies.

const DATA_SECTION_ID = 11;
const PCLNTAB_MAGIC: Buffer = Buffer.from([0xf1, 0xff, 0xff, 0xff, 0, 0, 1, 8]);
/** A run of zeros of this length costs more than the header of another segment. */
const MIN_SEGMENT_GAP = 4096;
const FUNCTION_FIELDS = {
  name: 4,
  pcsp: 16,
  pcfile: 20,
  pcln: 24,
  pcdataCount: 28,
  unit: 32,
  startLine: 36,
  funcdataCount: 43,
  pcdata: 44,
};
/** PCDATA_UnsafePoint, for a kind of preemption that WebAssembly lacks, and PCDATA_ArgLiveIndex. */
const UNUSED_PCDATA_INDEXES: number[] = [0, 3];
/** FUNCDATA_ArgInfo and FUNCDATA_ArgLiveInfo, with which a traceback prints arguments. */
const UNUSED_FUNCDATA_INDEXES: number[] = [5, 6];
const NO_FUNCDATA = 0xffff_ffff;
/** The runtime compares with these names. It tells its own goroutines by a prefix, and parses a method's name. */
const KEPT_NAMES: string[] = [
  "stripped.(*T).method",
  "runtime.stripped",
  "reflect.makeFuncStub",
  "reflect.methodValueCall",
];

class Reader {
  constructor(
    readonly bytes: Buffer,
    public offset: number = 0,
  ) {}

  /** Reads an LEB128 integer that is not negative. */
  readInteger(): number {
    let value = 0;
    for (let scale = 1; ; scale *= 128) {
      const byte = this.bytes.readUInt8(this.offset++);
      value += (byte % 128) * scale;
      if (byte < 128) return value;
    }
  }

  readBytes(length: number): Buffer {
    return this.bytes.subarray(this.offset, (this.offset += length));
  }
}

/** The last byte stays below 64, so the result is valid as a signed and as an unsigned integer. */
function encodeInteger(value: number): number[] {
  return value < 64 ? [value] : [128 + (value % 128), ...encodeInteger(Math.floor(value / 128))];
}

/** Returns the initial memory. Each segment is "0, i32.const, address, end, length, bytes". */
function decodeDataSection(section: Buffer): Buffer {
  const reader = new Reader(section);
  const segments = Array.from({ length: reader.readInteger() }, (): [number, Buffer] => {
    reader.offset += 2;
    const address = reader.readInteger();
    reader.offset++;
    return [address, reader.readBytes(reader.readInteger())];
  });
  const memory = Buffer.alloc(
    segments.reduce(
      (size: number, [address, bytes]: [number, Buffer]): number => Math.max(size, address + bytes.length),
      0,
    ),
  );
  for (const [address, bytes] of segments) bytes.copy(memory, address);
  return memory;
}

function encodeDataSection(memory: Buffer): Buffer {
  const gap = Buffer.alloc(MIN_SEGMENT_GAP);
  const segments: Buffer[] = [];
  for (let start = 0; start < memory.length; start++) {
    if (memory[start] === 0) continue;
    const gapIndex = memory.indexOf(gap, start);
    const end = gapIndex < 0 ? memory.length : gapIndex;
    const header = [0, 0x41, ...encodeInteger(start), 0x0b, ...encodeInteger(end - start)];
    segments.push(Buffer.concat([Buffer.from(header), memory.subarray(start, end)]));
    start = end;
  }
  return Buffer.concat([Buffer.from(encodeInteger(segments.length)), ...segments]);
}

/** Returns the table of values by program counter that starts at `offset`. A value delta of 0 ends it. */
function readValueTable(tables: Buffer, offset: number): Buffer {
  const reader = new Reader(tables, offset);
  for (let isFirst = true; reader.readInteger() !== 0 || isFirst; isFirst = false) reader.readInteger();
  return tables.subarray(offset, reader.offset);
}

function stripTables(memory: Buffer): void {
  const headerIndex = memory.indexOf(PCLNTAB_MAGIC);
  if (headerIndex < 0) throw new Error("the module has no function table in the format of Go 1.20");
  const pclntab = memory.subarray(headerIndex);
  const readHeader = (index: number): number => Number(pclntab.readBigUInt64LE(8 + 8 * index));
  const [names, values] = [
    pclntab.subarray(readHeader(3), readHeader(4)),
    pclntab.subarray(readHeader(6), readHeader(7)),
  ];
  const functions = pclntab.subarray(readHeader(7));
  const [oldNames, oldValues] = [Buffer.from(names), Buffer.from(values)];
  pclntab.fill(0, readHeader(3), readHeader(7));
  // Offset 0 means that a function has no name.
  const keptNames = `\0${KEPT_NAMES.join("\0")}\0`;
  names.write(keptNames);
  // Offset 0 means that a function has no table. The kept tables move together, which makes their offsets regular.
  const newOffsets = new Map<number, number>([[0, 0]]);
  let valuesSize = 1;
  for (let index = 0; index < readHeader(0); index++) {
    const record = functions.subarray(functions.readUInt32LE(8 * index + 4));
    const nameOffset = record.readUInt32LE(FUNCTION_FIELDS.name);
    const name = oldNames.toString("latin1", nameOffset, oldNames.indexOf(0, nameOffset));
    const keptName = KEPT_NAMES.includes(name) ? name : KEPT_NAMES[name.startsWith("runtime.") ? 1 : 0];
    record.writeUInt32LE(keptNames.indexOf(keptName ?? ""), FUNCTION_FIELDS.name);
    for (const field of ["pcfile", "pcln", "unit", "startLine"] as const)
      record.writeUInt32LE(0, FUNCTION_FIELDS[field]);
    const pcdataFields = Array.from(
      { length: record.readUInt32LE(FUNCTION_FIELDS.pcdataCount) },
      (_: unknown, tableIndex: number): number => FUNCTION_FIELDS.pcdata + 4 * tableIndex,
    );
    for (const [tableIndex, field] of pcdataFields.entries()) {
      if (UNUSED_PCDATA_INDEXES.includes(tableIndex)) record.writeUInt32LE(0, field);
    }
    for (const dataIndex of UNUSED_FUNCDATA_INDEXES) {
      const field = FUNCTION_FIELDS.pcdata + 4 * (pcdataFields.length + dataIndex);
      if (dataIndex < record.readUInt8(FUNCTION_FIELDS.funcdataCount)) record.writeUInt32LE(NO_FUNCDATA, field);
    }
    for (const field of [FUNCTION_FIELDS.pcsp, ...pcdataFields]) {
      const offset = record.readUInt32LE(field);
      if (!newOffsets.has(offset)) {
        newOffsets.set(offset, valuesSize);
        valuesSize += readValueTable(oldValues, offset).copy(values, valuesSize);
      }
      record.writeUInt32LE(newOffsets.get(offset) ?? 0, field);
    }
  }
}

export function stripModule(module: Buffer): Buffer {
  const reader = new Reader(module);
  const parts = [reader.readBytes(8)];
  while (reader.offset < module.length) {
    const id = reader.readInteger();
    let section = reader.readBytes(reader.readInteger());
    if (id === DATA_SECTION_ID) {
      const memory = decodeDataSection(section);
      stripTables(memory);
      section = encodeDataSection(memory);
    }
    parts.push(Buffer.from([id, ...encodeInteger(section.length)]), section);
  }
  return Buffer.concat(parts);
}
