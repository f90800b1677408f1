package member

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// logRepeatInterval is the shortest time between two of etcd's messages with the same text.
// etcd repeats some warnings for each Raft message.
const logRepeatInterval = 10 * time.Second

// routineMessage matches what every healthy start or join of a member logs.
var routineMessage = regexp.MustCompile(`^newRaft|switched to configuration|detect schema version|update storage version|` +
	`failed to find remote peer|learner is not ready|closed TCP streaming connection|failed to add peer into prober`)

// newEtcdLogger passes etcd's warnings and Raft's election messages to logger, and its fatal errors to fail.
func newEtcdLogger(logger *slog.Logger, fail func(error)) *zap.Logger {
	core := zapcore.NewSamplerWithOptions(logCore{zapcore.InfoLevel, logger}, logRepeatInterval, 1, 0)
	return zap.New(core, zap.WithFatalHook(failureHook(fail)), zap.WithPanicHook(failureHook(fail)))
}

// logCore implements zapcore.Core.
type logCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
}

func (c logCore) With(fields []zapcore.Field) zapcore.Core {
	return logCore{c.LevelEnabler, slog.New(c.logger.Handler().WithAttrs(convertFields(fields)))}
}

func (c logCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if entry.Level < zapcore.WarnLevel && entry.LoggerName != "raft" || routineMessage.MatchString(entry.Message) {
		return checked
	}
	return checked.AddCore(entry, c)
}

// Write logs etcd's errors as warnings, because the member recovers from all but the fatal ones.
func (c logCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	level := slog.LevelWarn
	if entry.Level < zapcore.WarnLevel {
		level = slog.LevelInfo
	}
	c.logger.LogAttrs(context.Background(), level, "etcd: "+entry.Message, convertFields(fields)...)
	return nil
}

func (logCore) Sync() error { return nil }

func convertFields(fields []zapcore.Field) (attributes []slog.Attr) {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	for _, key := range slices.Sorted(maps.Keys(encoder.Fields)) {
		attributes = append(attributes, slog.Any(key, encoder.Fields[key]))
	}
	return attributes
}

// failureHook replaces the exit or panic with which etcd answers a disk fault.
type failureHook func(error)

func (fail failureHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	fail(fmt.Errorf("etcd: %s %v", entry.Message, convertFields(fields)))
	select {} // The caller must not continue.
}
