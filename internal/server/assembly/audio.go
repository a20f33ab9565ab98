package assembly

import (
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"

	"github.com/galewright/galewright/internal/server/assembly/container"
)

const (
	// silentPacket is Opus's silence of silenceDuration.
	silentPacket    = "\xf8\xff\xfe"
	silenceDuration = 20 * time.Millisecond
	// maxAudioOffset is how far a packet may be from its capture time, so that jitter neither inserts silence nor drops it.
	maxAudioOffset = 60 * time.Millisecond
	// maxPacketDuration is that of RFC 6716, section 3.2.5.
	maxPacketDuration = 120 * time.Millisecond
	// conversationName is that of the first of several audio tracks.
	conversationName = "Conversation"
)

// audioTracks writes one track for each speaker. With several, a first track has their mix, because players play one track.
// No track has a gap, because a browser would play the next packet early.
type audioTracks struct {
	write    func(container.Sample) error
	speakers []string
	// ends holds the time until which each speaker's track has been written.
	ends []time.Duration
	// earliestTimes holds the least time of each speaker's packet that does not repeat an earlier one.
	earliestTimes []time.Duration
	// mixer is nil without several speakers.
	mixer *mixer
}

// listAudioNames returns the names of the tracks for speakers with speakerNames.
func listAudioNames(speakerNames []string) []string {
	if len(speakerNames) > 1 {
		return append([]string{conversationName}, speakerNames...)
	}
	return speakerNames
}

func newAudioTracks(speakers []string, cache *mixCache, write func(container.Sample) error) (a *audioTracks, err error) {
	a = &audioTracks{write: write, speakers: speakers, ends: make([]time.Duration, len(speakers)), earliestTimes: make([]time.Duration, len(speakers))}
	if len(speakers) > 1 {
		a.mixer, err = newMixer(cache)
	}
	return a, err
}

// addSilence brings every track close to now, and keeps the tracks interleaved.
func (a *audioTracks) addSilence(now time.Duration) error {
	for len(a.ends) > 0 && slices.Min(a.ends)+maxAudioOffset <= now {
		if err := a.writePacket(slices.Index(a.ends, slices.Min(a.ends)), silenceDuration, []byte(silentPacket)); err != nil {
			return err
		}
	}
	return nil
}

func (a *audioTracks) addPacket(now time.Duration, speaker string, payload []byte) error {
	speakerIndex, duration := slices.Index(a.speakers, speaker), time.Duration(opus.PacketDuration2(payload))*time.Second/container.OpusRate
	if duration == 0 || duration > maxPacketDuration || now < a.earliestTimes[speakerIndex] {
		return nil
	}
	if a.earliestTimes[speakerIndex] = now + time.Millisecond; a.ends[speakerIndex] > now+maxAudioOffset {
		return nil
	}
	return a.writePacket(speakerIndex, duration, payload)
}

func (a *audioTracks) writePacket(speakerIndex int, duration time.Duration, payload []byte) error {
	sample := container.Sample{Track: speakerIndex, Time: a.ends[speakerIndex], Duration: duration, Payload: payload}
	if a.ends[speakerIndex] += duration; a.mixer == nil {
		return a.write(sample)
	}
	sample.Track++
	a.mixer.addPacket(sample)
	if err := a.write(sample); err != nil {
		return err
	}
	return a.mixer.writeMix(slices.Min(a.ends), a.write)
}

// finishTracks follows the last packet.
func (a *audioTracks) finishTracks() error {
	if a.mixer == nil {
		return nil
	}
	err := a.mixer.writeMix(slices.Max(a.ends), a.write)
	a.mixer.cache.isComplete = err == nil && a.mixer.cache.size <= maxMixCacheSize
	return err
}
