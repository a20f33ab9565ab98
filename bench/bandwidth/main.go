// Command bandwidth measures file transfers of client sessions on the webrtc transport,
// behind the link shaper, beside a stock pion reliable data channel:
//
//	go run ./bench/bandwidth -traces DIR
//
// The shaped cases run at once, for about three minutes on four cores. The unshaped case follows alone.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"slices"
	"sync"

	"github.com/galewright/galewright/internal/harness/localcluster"
	"github.com/galewright/galewright/internal/wire"
)

var (
	casePattern    = flag.String("run", "", "regular expression that selects cases")
	traceDirectory = flag.String("traces", "", "directory of Mahimahi traces (*.up, *.down, *.bw)")
	unshapedSize   = flag.Int64("unshaped-size", wire.MaxFileSize, "bytes to send in the unshaped case")
)

func main() {
	localcluster.NodeProgram.RunIfSelected()
	flag.Parse()
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	selector, err := regexp.Compile(*casePattern)
	if err != nil {
		return err
	}
	traceCases, err := listTraceCases()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "galewright-bandwidth-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := localcluster.Start(
		context.Background(),
		localcluster.Config{SignalingCount: 3, RelayCount: 1, DataDirectory: directory},
	)
	if err != nil {
		return err
	}
	defer cluster.Close()

	fmt.Println("| Case | Galewright | Stock |\n|---|---|---|")
	for _, cases := range [][]benchmarkCase{append(listShapedCases(), traceCases...), {unshapedCase}} {
		cases = slices.DeleteFunc(cases, func(c benchmarkCase) bool { return !selector.MatchString(c.name) })
		err = errors.Join(err, runCases(cases, cluster, directory))
	}
	return err
}

// runCases measures the shaped cases concurrently and prints one row for each case.
func runCases(cases []benchmarkCase, cluster *localcluster.Cluster, directory string) error {
	var running sync.WaitGroup
	cells, failures := make([]string, 2*len(cases)), make([]error, 2*len(cases))
	for index := range cells {
		c, useStock := cases[index/2], index%2 == 1
		if useStock && !c.comparesStock {
			continue
		}
		running.Go(func() {
			if cells[index], failures[index] = c.runOnTestbed(cluster, directory, useStock); failures[index] != nil {
				cells[index], failures[index] = "failed", fmt.Errorf("%s: %w", c.name, failures[index])
			}
		})
		if c.link == "" {
			running.Wait()
		}
	}
	running.Wait()
	for index, c := range cases {
		fmt.Printf("| %s | %s | %s |\n", c.name, cells[2*index], cells[2*index+1])
	}
	return errors.Join(failures...)
}
