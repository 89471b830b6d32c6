int get_version(void) { return VERSION; }
