package worstday

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/testkit/harness/disk"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

// throttlePeriod gives pauses of 30 ms.
const throttlePeriod = 40 * time.Millisecond

// fault begins at once, and lasts until repair is called.
type fault func(ctx context.Context, c *cluster, victims []*node) (repair func() error, err error)

func applyToNodes(nodes []*node, apply func(*node) error) (err error) {
	for _, victim := range nodes {
		err = errors.Join(err, apply(victim))
	}
	return err
}

func keepData(*node) error { return nil }

func restoreData(victim *node) error { return victim.snapshot.Restore(disk.Copy) }

func deleteData(victim *node) error { return os.RemoveAll(victim.DataDirectory) }

func killNodes(changeData func(*node) error) fault {
	return func(_ context.Context, c *cluster, victims []*node) (func() error, error) {
		var processes []*process.Process
		for _, victim := range victims {
			processes = append(processes, victim.process)
		}
		repair := func() error { return applyToNodes(victims, c.startNode) }
		return repair, errors.Join(process.Kill(processes...), applyToNodes(victims, changeData))
	}
}

func pauseNodes(_ context.Context, _ *cluster, victims []*node) (func() error, error) {
	repair := func() error {
		return applyToNodes(victims, func(victim *node) error { return victim.process.Resume() })
	}
	return repair, applyToNodes(victims, func(victim *node) error { return victim.process.Pause() })
}

func listHosts(nodes []*node) (hosts []*sites.Host) {
	for _, listed := range nodes {
		hosts = append(hosts, listed.host)
	}
	return hosts
}

func (c *cluster) dropPackets(ctx context.Context, losses ...sites.Loss) (func() error, error) {
	return func() error { return c.network.SetLosses(ctx) }, c.network.SetLosses(ctx, losses...)
}

// cutLinks leaves the victims reachable for clients. A port of zero stands for all.
func cutLinks(isInbound, isOutbound bool, port int) fault {
	return func(ctx context.Context, c *cluster, victims []*node) (func() error, error) {
		others := listHosts(c.selectNodes(func(candidate *node) bool { return !slices.Contains(victims, candidate) }))
		var losses []sites.Loss
		if isInbound {
			losses = append(losses, sites.Loss{Sources: others, Destinations: listHosts(victims), Port: port})
		}
		if isOutbound {
			losses = append(losses, sites.Loss{Sources: listHosts(victims), Destinations: others, Port: port})
		}
		return c.dropPackets(ctx, losses...)
	}
}

// cutPower kills the victims without a packet that tells of it. Their unsynced writes survive.
func cutPower(ctx context.Context, c *cluster, victims []*node) (func() error, error) {
	reconnect, dropErr := c.dropPackets(ctx, sites.Loss{Sources: listHosts(victims)}, sites.Loss{Destinations: listHosts(victims)})
	restart, killErr := killNodes(keepData)(ctx, c, victims)
	return func() error { return errors.Join(reconnect(), restart()) }, errors.Join(dropErr, killErr)
}

func losePackets(percent int) fault {
	return func(ctx context.Context, c *cluster, victims []*node) (func() error, error) {
		return c.dropPackets(ctx, sites.Loss{Sources: listHosts(victims), Percent: percent})
	}
}

func slowDisks(speed inject.DiskSpeed) fault {
	return func(_ context.Context, _ *cluster, victims []*node) (func() error, error) {
		setSpeeds := func(speed inject.DiskSpeed) error {
			for _, victim := range victims {
				victim.disk.SetSpeed(speed)
			}
			return nil
		}
		return func() error { return setSpeeds(inject.DiskSpeed{}) }, setSpeeds(speed)
	}
}

func throttleNodes(ctx context.Context, _ *cluster, victims []*node) (func() error, error) {
	ctx, cancel := context.WithCancel(ctx)
	var throttles sync.WaitGroup
	for _, victim := range victims {
		throttles.Go(func() { victim.process.Throttle(ctx, 0.25, throttlePeriod) })
	}
	return func() error {
		cancel()
		throttles.Wait()
		return nil
	}, nil
}
