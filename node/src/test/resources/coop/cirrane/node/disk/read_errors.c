/* An LD_PRELOAD library that fails accesses to one inode with EIO. See ReadErrorInjector.Fault. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE_BYTES 4096

static const char *bad_path;
static long bad_offset;
static long buffered_bytes;
static long direct_bytes;
static atomic_long remaining_failure_count;

__attribute__((constructor)) static void read_environment(void) {
  bad_path = getenv("UNREADABLE_FILE");
  bad_offset = atol(getenv("UNREADABLE_OFFSET"));
  buffered_bytes = atol(getenv("BUFFERED_PAGE_COUNT")) * PAGE_BYTES;
  direct_bytes = atol(getenv("DIRECT_PAGE_COUNT")) * PAGE_BYTES;
  remaining_failure_count = atol(getenv("FAILURE_COUNT"));
}

/* Returns 0, or sets errno and returns -1. An offset of -1 is the file position. */
static int check_read(int fd, long offset, long count) {
  struct stat file, bad_file;
  if (!bad_path || fstat(fd, &file) || stat(bad_path, &bad_file)) return 0;
  if (file.st_dev != bad_file.st_dev || file.st_ino != bad_file.st_ino) return 0;
  if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
  long range_bytes = fcntl(fd, F_GETFL) & O_DIRECT ? direct_bytes : buffered_bytes;
  long start = bad_offset / range_bytes * range_bytes;
  if (offset >= start + range_bytes || offset + count <= start) return 0;
  if (remaining_failure_count-- <= 0) return 0;
  errno = EIO;
  return -1;
}

/* The kernel reads a page before it overwrites a part of it. */
static int check_write(int fd, long offset, long count) {
  if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
  if (offset < 0) return 0;
  return (offset % PAGE_BYTES && check_read(fd, offset, 1))
      || ((offset + count) % PAGE_BYTES && check_read(fd, offset + count - 1, 1));
}

ssize_t read(int fd, void *buffer, size_t count) {
  return check_read(fd, -1, count) ? -1 : syscall(SYS_read, fd, buffer, count);
}

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
  return check_read(fd, offset, count) ? -1 : syscall(SYS_pread64, fd, buffer, count, offset);
}

ssize_t pread(int fd, void *buffer, size_t count, off_t offset) {
  return pread64(fd, buffer, count, offset);
}

/* RocksDB reads its manifest with this function, which does not call the `read` above. */
#undef fread_unlocked
size_t fread_unlocked(void *buffer, size_t size, size_t count, FILE *stream) {
  size_t (*next)(void *, size_t, size_t, FILE *) = dlsym(RTLD_NEXT, "fread_unlocked");
  return check_read(fileno(stream), ftell(stream), size * count)
      ? 0 : next(buffer, size, count, stream);
}

ssize_t write(int fd, const void *buffer, size_t count) {
  return check_write(fd, -1, count) ? -1 : syscall(SYS_write, fd, buffer, count);
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
  return check_write(fd, offset, count) ? -1 : syscall(SYS_pwrite64, fd, buffer, count, offset);
}
