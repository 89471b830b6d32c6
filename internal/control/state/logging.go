package state

import (
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// newEtcdLogger forwards etcd's errors to logger, and drops its lower levels, which report every
// retry while a peer is away.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", EncodeDuration: zapcore.StringDurationEncoder})
	writer := slog.NewLogLogger(logger.With("component", "etcd").Handler(), slog.LevelWarn).Writer()
	return zap.New(zapcore.NewCore(encoder, zapcore.AddSync(writer), zapcore.ErrorLevel))
}
