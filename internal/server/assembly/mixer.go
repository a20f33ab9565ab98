package assembly

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/pion/opus"

	"github.com/galewright/galewright/internal/server/assembly/container"
)

const (
	// mixBitrate exceeds a speaker's 24 kbit/s, because the encoder has only CELT, and its input has been encoded before.
	mixBitrate = 32_000
	// The encoder takes blocks of exactly mixBlockDuration.
	mixBlockDuration = 20 * time.Millisecond
	// maxFrameSize is that of RFC 6716, section 3.2.1, with the packet's first byte.
	maxFrameSize = 1276
	// limiterThreshold is the share of full scale above which the sum is compressed, so that it does not clip.
	limiterThreshold = 0.75
	// maxMixCacheSize holds over 3 hours. A longer file is mixed again in each pass. cacheOverhead is a slice's header.
	maxMixCacheSize = 64 << 20
	cacheOverhead   = 24
)

func countSamples(duration time.Duration) int {
	return int(duration.Microseconds() * container.OpusRate / time.Second.Microseconds())
}

// mixCache keeps the packets of a file's first pass for the others. Mixing takes far longer than the rest of a pass.
type mixCache struct {
	packets [][]byte
	size    int
	// isComplete is true once a pass has ended with all its packets in packets.
	isComplete bool
}

func (c *mixCache) addPacket(packet []byte) {
	if c.size += cacheOverhead + len(packet); c.size <= maxMixCacheSize {
		c.packets = append(c.packets, packet)
	} else {
		c.packets = nil
	}
}

// mixer sums the tracks of several speakers into one.
type mixer struct {
	cache    *mixCache
	encoder  *opus.Encoder
	decoders map[int]*opus.Decoder
	// sum holds the samples from end, until which the mix has been encoded.
	end          time.Duration
	sum, decoded []float32
}

func newMixer(cache *mixCache) (*mixer, error) {
	encoder, err := opus.NewEncoder(opus.WithBitrate(mixBitrate), opus.WithVBR(true))
	return &mixer{cache: cache, encoder: encoder, decoders: map[int]*opus.Decoder{}, decoded: make([]float32, countSamples(maxPacketDuration))}, err
}

// addPacket takes a speaker's sample that does not begin before the end of the mix.
func (m *mixer) addPacket(sample container.Sample) {
	if m.cache.isComplete {
		return
	}
	decoded := m.decodePacket(sample)
	offset := countSamples(sample.Time - m.end)
	m.extendSum(offset + len(decoded))
	for index, value := range decoded {
		m.sum[offset+index] += value
	}
}

// decodePacket returns nil for silence and for an invalid packet. The track then continues with a new decoder.
func (m *mixer) decodePacket(sample container.Sample) (decoded []float32) {
	defer func() {
		// A participant chooses these bytes, and a fault of the decoder must not end the signaling node.
		if recover() != nil || decoded == nil {
			delete(m.decoders, sample.Track)
		}
	}()
	if string(sample.Payload) == silentPacket {
		return nil
	}
	if m.decoders[sample.Track] == nil {
		m.decoders[sample.Track] = new(opus.NewDecoder())
	}
	sampleCount, err := m.decoders[sample.Track].DecodeToFloat32(sample.Payload, m.decoded)
	if err != nil || slices.ContainsFunc(m.decoded[:sampleCount], func(value float32) bool { return math.IsNaN(float64(value - value)) }) {
		return nil
	}
	return m.decoded[:sampleCount]
}

func (m *mixer) extendSum(sampleCount int) {
	m.sum = append(m.sum, make([]float32, max(sampleCount-len(m.sum), 0))...)
}

// writeMix passes the packets that end by until to write, as the track 0.
func (m *mixer) writeMix(until time.Duration, write func(container.Sample) error) error {
	for ; m.end+mixBlockDuration <= until; m.end += mixBlockDuration {
		packet, err := m.encodeBlock()
		if err == nil {
			err = write(container.Sample{Time: m.end, Duration: mixBlockDuration, Payload: packet})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *mixer) encodeBlock() ([]byte, error) {
	if m.cache.isComplete {
		return m.cache.packets[m.end/mixBlockDuration], nil
	}
	sampleCount := countSamples(mixBlockDuration)
	m.extendSum(sampleCount)
	block := m.sum[:sampleCount]
	for index, value := range block {
		block[index] = limitSample(value)
	}
	var buffer [maxFrameSize]byte
	size, err := m.encoder.EncodeFloat32(block, buffer[:])
	if err != nil {
		return nil, err
	}
	m.sum = slices.Delete(m.sum, 0, sampleCount)
	packet := bytes.Clone(buffer[:size])
	m.cache.addPacket(packet)
	return packet, nil
}

// limitSample maps value into the range from -1 to 1, without a corner.
func limitSample(value float32) float32 {
	excess := math.Abs(float64(value)) - limiterThreshold
	if excess <= 0 {
		return value
	}
	return float32(math.Copysign(limiterThreshold+(1-limiterThreshold)*math.Tanh(excess/(1-limiterThreshold)), float64(value)))
}
