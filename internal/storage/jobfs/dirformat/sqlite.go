package dirformat

// The bytes of a database that SQLite locks. A transaction begins with a shared lock on the pending byte, and locks the reserved byte before it
// writes. The shared range follows them, and is locked during each transaction or, in WAL mode, for as long as the database is open.
const (
	SQLitePendingByte  = 1 << 30
	SQLiteReservedByte = SQLitePendingByte + 1
	SQLiteSharedStart  = SQLitePendingByte + 2
)
