package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Limits of a scenario file, all far above real use.
const (
	maxFileBytes    = 256 << 10
	maxEntryCount   = 1000 // per list or map
	maxSeconds      = 7 * 24 * 3600
	maxSessionCount = 2_000_000
	maxNodeCount    = 1000
	maxRegion       = 1_000_000
	maxRate         = 1e9 // in the unit of the key
	maxSizeBytes    = 1e12
)

// ReadFile returns as much of the file at path as [Parse] needs to accept or refuse it.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxFileBytes+1))
}

// Parse parses and validates a scenario. Its errors name the line and the key.
func Parse(text []byte) (*Scenario, error) {
	root, err := decodeDocument(text)
	if err != nil {
		return nil, err
	}
	p := parser{setNames: []string{AllSet}}
	p.readScenario(value{node: root, line: root.Line, err: &err}.readObject())
	if err != nil {
		return nil, err
	}
	return &p.scenario, nil
}

func decodeDocument(text []byte) (*yaml.Node, error) {
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("scenario exceeds the limit of %d bytes", maxFileBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	var document yaml.Node
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("scenario is empty")
	} else if err != nil && bytes.Contains(text, []byte("\n\t")) {
		return nil, fmt.Errorf("%w (YAML does not allow indentation with tabs)", err)
	} else if err != nil {
		return nil, err
	}
	var next any
	if err := decoder.Decode(&next); next != nil || (err != nil && !errors.Is(err, io.EOF)) {
		return nil, errors.Join(errors.New("scenario has content after its first YAML document"), err)
	}
	// Decoding rejects duplicate keys, cyclic anchors and excessive aliasing.
	if err := document.Decode(new(any)); err != nil {
		return nil, err
	}
	return document.Content[0], nil
}

// parser holds the scenario so far, and the names that later keys may refer to.
type parser struct {
	scenario  Scenario
	linkNames []string
	setNames  []string
}

func (p *parser) readScenario(o *object) {
	version, name, seed := o.getRequired("version"), o.getRequired("name"), o.getRequired("seed")
	duration, cluster := o.getRequired("duration_s"), o.getRequired("cluster")
	region, video := o.getRequired("region"), o.getRequired("video")
	links, groups, sets := o.getRequired("links"), o.getRequired("groups"), o.getOptional("sets")
	events, expectations := o.getRequired("events"), o.getRequired("expect")
	speech := o.getOptional("speech")
	regions := o.getOptional("regions")
	readEnum(version, "1")
	o.checkKeys()

	s := &p.scenario
	s.Name = name.readString()
	if !seed.decodeScalar(&s.Seed) || seed.node.ShortTag() != "!!int" {
		seed.failExpecting("a 64-bit integer")
	}
	s.Duration = convertSeconds(duration.readNumber(0.001, maxSeconds))
	s.Regions = readRegions(regions)
	s.Cluster = readCluster(cluster.readObject(), s.Regions)
	s.Region = p.readRegionDistribution(region)
	s.Video = readVideo(video.readObject())
	if speech.isPresent() {
		s.Speech = readSpeech(speech.readObject())
	}
	p.readLinks(links.readObject())
	s.Groups = readNamedSets(p, groups.readObject(), p.readGroup)
	if len(s.Groups) == 0 {
		groups.failf("expected at least one group")
	}
	s.Sets = readNamedSets(p, sets.readObject(), p.readSet)
	s.Events = readList(events, p.readEvent)
	for index := range s.Events {
		s.Events[index].Index = index
	}
	s.Expectations = readList(expectations, p.readExpectation)
}

func readCluster(o *object, regions Regions) (cluster Cluster) {
	defer o.checkKeys()
	if signaling, relays := regions.ListNodeRegions(); len(regions) > 0 {
		cluster.SignalingCount, cluster.RelayCount, cluster.SFUCount = len(signaling), len(relays), len(regions.ListSFURegions())
	} else {
		cluster.SignalingCount = o.getRequired("signaling").readInteger(1, maxNodeCount)
		cluster.RelayCount = o.getRequired("relay").readInteger(1, maxNodeCount)
		cluster.SFUCount = o.getOptional("sfu").readInteger(0, maxNodeCount)
	}
	if cluster.SFUCount > 0 {
		cluster.SFULegCount = o.getRequired("sfu_legs").readInteger(1+maxExpertCount, maxSessionCount)
	}
	cluster.AdmissionPerSecond = o.getRequired("admission_per_s").readNumber(0.001, maxRate)
	cluster.RelayMbps = o.getRequired("relay_mbps").readNumber(0.001, maxRate)
	return cluster
}

func readVideo(o *object) Video {
	defer o.checkKeys()
	video := Video{
		FPS:     o.getRequired("fps").readNumber(1, 240),
		MinKbps: o.getRequired("min_kbps").readNumber(1, maxRate),
	}
	video.MaxKbps = o.getRequired("max_kbps").readNumber(video.MinKbps, maxRate)
	video.KeyframeRatio = o.getRequired("keyframe_ratio").readNumber(1, 1000)
	return video
}

func (p *parser) readLinkName(v value) string { return readEnum(v, p.linkNames...) }

func (p *parser) readSetName(v value) string { return readEnum(v, p.setNames...) }

// readNamedSets reads the groups or the sets, each of which defines a set name.
func readNamedSets[T any](p *parser, o *object, readDefinition func(string, *object) T) []T {
	var definitions []T
	for _, name := range o.keys {
		if slices.Contains(p.setNames, name) {
			o.values[name].failf("%q is already the name of a group or set", name)
		}
		definitions = append(definitions, readDefinition(name, o.values[name].readObject()))
		p.setNames = append(p.setNames, name)
	}
	return definitions
}

// maxFieldLinkCount limits the interfaces of one field peer.
const maxFieldLinkCount = 8

func (p *parser) readGroup(name string, o *object) Group {
	defer o.checkKeys()
	fieldLinks := o.getRequired("field_links")
	group := Group{
		Name:           name,
		SessionCount:   o.getRequired("sessions").readInteger(1, maxSessionCount),
		SiteSize:       o.getOrDefault("site_size", "1").readDistribution(1, maxSessionCount),
		FieldLinks:     readList(fieldLinks, p.readLinkName),
		RelayOnlyShare: o.getOptional("relay_only").readShare(),
		Region:         p.readRegionDistribution(o.getOptional("region")),
		ExpertRegion:   p.readRegionDistribution(o.getOptional("expert_region")),
		JoinAtSeconds:  o.getOptional("join_at_s").readDistribution(0, maxSeconds),
	}
	p.readExperts(o, &group)
	if len(group.FieldLinks) == 0 || len(group.FieldLinks) > maxFieldLinkCount {
		fieldLinks.failExpecting(fmt.Sprintf("1 to %d link names", maxFieldLinkCount))
	}
	files := o.getOptional("files").readObject()
	group.FileShare = files.getRequired("share").readShare()
	group.FileSizeBytes = files.getRequired("size_bytes").readDistribution(0, maxSizeBytes)
	files.checkKeys()
	return group
}

func (p *parser) readSet(name string, o *object) Set {
	defer o.checkKeys()
	set := Set{
		Name:    name,
		From:    readList(o.getOptional("from"), p.readSetName),
		Except:  readList(o.getOptional("except"), p.readSetName),
		Regions: readList(o.getOptional("regions"), func(v value) int { return v.readInteger(0, maxRegion) }),
		Slice:   [2]float64{0, 1},
	}
	if set.From == nil {
		set.From = []string{AllSet}
	}
	if relayOnly := o.getOptional("relay_only"); relayOnly.isPresent() {
		set.RelayOnly = new(relayOnly.readBool())
	}
	if slice := o.getOptional("slice"); slice.isPresent() {
		set.Slice[0], set.Slice[1] = readBounds(slice.readTuple(2), 0, 1)
	}
	return set
}
