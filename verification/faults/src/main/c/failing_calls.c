// Preloaded into a node, this fails its disk calls on FailingCalls.java's orders.
//
// A site is a call and a kind of file under $FAULTS_FOLDER, such as "sync data:#.pack.tmp". An
// order is a file in $FAULTS_ORDERS, named "once" or "lasting", that holds a pattern. The first
// matching site that has not had its turn takes it, by renaming it to SITE.done or SITE.failing.
// While the latter exists, every call at that site fails.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(function) *)dlsym(RTLD_NEXT, #function))
#define MOST_FILES 4096

// For each descriptor, the last write since its last sync.
static struct {
  off64_t start;
  size_t length;
} unsynced[MOST_FILES];

// Numbers, in any base, become '#'.
static void name_site(char site[NAME_MAX], const char *call, const char *file) {
  int end = snprintf(site, NAME_MAX, "%s ", call);
  while (*file && end < NAME_MAX - 16) {
    size_t run = strspn(file, "0123456789abcdef-");
    if (strcspn(file, "0123456789") < run) {
      site[end++] = '#';
      file += run;
    } else {
      site[end++] = *file == '/' ? ':' : *file;
      file++;
    }
  }
  site[end] = '\0';
}

static bool takes(const char *orders, const char *kind, const char *site, const char *mark) {
  char order[PATH_MAX], pattern[NAME_MAX] = "";
  snprintf(order, sizeof order, "%s/%s", orders, kind);
  int file = REAL(open64)(order, O_RDONLY);
  if (file < 0) {
    return false;
  }
  bool matches = read(file, pattern, sizeof pattern - 1) > 0 && fnmatch(pattern, site, 0) == 0;
  close(file);
  return matches && REAL(rename)(order, mark) == 0;
}

static bool fails(const char *call, const char *path) {
  const char *folder = getenv("FAULTS_FOLDER"), *orders = getenv("FAULTS_ORDERS");
  size_t length = strlen(folder);
  if (strncmp(path, folder, length) != 0 || path[length] != '/') {
    return false;
  }
  char site[NAME_MAX], failing[PATH_MAX], done[PATH_MAX];
  name_site(site, call, path + length + 1);
  snprintf(failing, sizeof failing, "%s/%s.failing", orders, site);
  snprintf(done, sizeof done, "%s/%s.done", orders, site);
  bool failed = access(failing, F_OK) == 0 ||
                (access(done, F_OK) != 0 &&
                 (takes(orders, "once", site, done) || takes(orders, "lasting", site, failing)));
  errno = EIO;
  return failed;
}

// Empty for a socket or a pipe.
static const char *path_of(int file, char path[PATH_MAX]) {
  char link[32];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, PATH_MAX - 1);
  path[length > 0 && path[0] == '/' ? length : 0] = '\0';
  return path;
}

static bool fails_on(const char *call, int file) {
  char path[PATH_MAX];
  return fails(call, path_of(file, path));
}

static ssize_t note_write(int file, off64_t start, ssize_t written) {
  if (file < MOST_FILES && start >= 0 && written > 0) {
    unsynced[file].start = start;
    unsynced[file].length = written;
  }
  return written;
}

// Linux gives up on the pages of a sync that failed, and the next sync succeeds without them.
static void lose_last_write(int file) {
  char path[PATH_MAX];
  int again = REAL(open64)(path_of(file, path), O_WRONLY);
  if (again >= 0) {
    void *zeros = calloc(unsynced[file].length, 1);
    REAL(pwrite64)(again, zeros, unsynced[file].length, unsynced[file].start);
    free(zeros);
    close(again);
  }
}

static int sync_unless_failing(int file, int (*real)(int)) {
  bool failed = fails_on("sync", file);
  if (file < MOST_FILES) {
    if (failed) {
      lose_last_write(file);
    }
    unsynced[file].length = 0;
  }
  errno = EIO;
  return failed ? -1 : real(file);
}

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  mode_t mode = flags & O_CREAT ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  int file = fails(flags & O_CREAT ? "create" : "open", path) ? -1 : REAL(open64)(path, flags, mode);
  if (file >= 0 && file < MOST_FILES) {
    unsynced[file].length = 0;
  }
  return file;
}

ssize_t write(int file, const void *bytes, size_t count) {
  if (fails_on("write", file)) {
    return -1;
  }
  ssize_t written = REAL(write)(file, bytes, count);
  return written > 0 ? note_write(file, lseek64(file, 0, SEEK_CUR) - written, written) : written;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t start) {
  return fails_on("write", file) ? -1
                                 : note_write(file, start, REAL(pwrite64)(file, bytes, count, start));
}

int fsync(int file) { return sync_unless_failing(file, REAL(fsync)); }

int fdatasync(int file) { return sync_unless_failing(file, REAL(fdatasync)); }

int ftruncate64(int file, off64_t size) {
  return fails_on("truncate", file) ? -1 : REAL(ftruncate64)(file, size);
}

int rename(const char *from, const char *to) {
  return fails("rename", from) ? -1 : REAL(rename)(from, to);
}

int unlink(const char *path) { return fails("delete", path) ? -1 : REAL(unlink)(path); }
