package quorum

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/features"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/logout"
)

const (
	// A follower stands for election after one to two seconds of silence. Its wait is
	// a random number of ticks, so short ticks make a split vote less likely.
	tick          = 50 * time.Millisecond
	electionTicks = 20
	leaderPoll    = 20 * time.Millisecond
	fencePause    = time.Second // before a leader that could not write tries again

	// MaxCommitBytes bounds one transaction of etcd. A larger Commit takes several.
	MaxCommitBytes = 32 << 20
	// shrinkAboveBytes is the least size of file that is worth defragmenting.
	shrinkAboveBytes = 1 << 30
	// Nobody reads old revisions, so they are kept only briefly.
	keepRevisions = 30 * time.Second
	// A compaction walks every key, and syncs and sleeps for 10 ms after each batch. Commits wait during a batch.
	compactionBatchKeys = 10_000
	// Log entries are large and the database small, so little log is kept: a member
	// that falls further behind is sent the database.
	entriesPerSnapshot = 2000
	entriesForCatchUp  = 500
)

// serverConfig configures etcd's server directly. Its embed package would always
// open a client port, own the peer port, and dial from no particular address.
func (m *Member) serverConfig() (config.ServerConfig, error) {
	self := m.config.Node
	local, err := link.Resolve(context.Background(), self.Host)
	if err != nil {
		return config.ServerConfig{}, fmt.Errorf("address of %s: %w", self.Name(), err)
	}
	// etcd would send raft through the proxy that these name, and control has no other use for one.
	if err := errors.Join(os.Unsetenv("https_proxy"), os.Unsetenv("HTTPS_PROXY")); err != nil {
		return config.ServerConfig{}, err
	}
	pair, authority := m.config.Credentials.Files()
	log := newEtcdLog().With(zap.String("node", self.Name()))
	if m.config.OwnsProcess {
		log = log.WithOptions(zap.WithFatalHook(restartIfFull{zapcore.WriteThenFatal}), zap.WithPanicHook(restartIfFull{zapcore.WriteThenPanic}))
	}
	return config.ServerConfig{
		Name:     self.Name(),
		DataDir:  filepath.Join(m.config.Dir, "etcd"),
		PeerURLs: types.URLs{url.URL{Scheme: "https", Host: self.ExtraAddr()}},
		PeerTLSInfo: transport.TLSInfo{
			CertFile: pair, KeyFile: pair, TrustedCAFile: authority, Logger: log,
			ServerName: credentials.ServerName, MinVersion: tls.VersionTLS13,
			LocalAddr: strings.TrimSuffix(netip.AddrPortFrom(local, 0).String(), ":0"), // etcd appends ":0"
		},

		TickMs:                     uint(tick.Milliseconds()),
		ElectionTicks:              electionTicks,
		InitialElectionTickAdvance: true,
		PreVote:                    true,

		SnapshotCount:          entriesPerSnapshot,
		SnapshotCatchUpEntries: entriesForCatchUp,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,
		CompactionBatchLimit:   compactionBatchKeys,
		QuotaBackendBytes:      -1,
		BackendFreelistType:    bolt.FreelistMapType,
		MaxRequestBytes:        MaxCommitBytes,
		MaxTxnOps:              math.MaxInt32,

		Logger:                      log,
		WarningApplyDuration:        time.Minute,
		WarningUnaryRequestDuration: time.Minute,
		DowngradeCheckTime:          time.Minute,
		V2Deprecation:               config.V2DeprDefault,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(self.Name(), log),
	}, nil
}

// newEtcdLog passes on etcd's errors, each message at most once a minute. Its
// warnings are about peers that are down, which control reports itself.
func newEtcdLog() *zap.Logger {
	encoding := zap.NewProductionEncoderConfig()
	encoding.TimeKey, encoding.EncodeTime = "time", zapcore.RFC3339TimeEncoder
	core := zapcore.NewCore(zapcore.NewJSONEncoder(encoding), zapcore.AddSync(logout.Stderr), zap.ErrorLevel)
	return zap.New(zapcore.NewSamplerWithOptions(core, time.Minute, 1, 0)).Named("etcd")
}
