/* An LD_PRELOAD library: each read or write of one 4 KiB page of one inode fails with EIO. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char *bad_path;
static long bad_offset;

__attribute__((constructor)) static void read_environment(void) {
  bad_path = getenv("UNREADABLE_FILE");
  bad_offset = atol(getenv("UNREADABLE_OFFSET")) / 4096 * 4096;
}

/* Returns 0, or sets errno and returns -1. An offset of -1 is the file position. */
static int check_range(int fd, long offset, long count) {
  struct stat file, bad_file;
  if (fstat(fd, &file) || stat(bad_path, &bad_file)) return 0;
  if (file.st_dev != bad_file.st_dev || file.st_ino != bad_file.st_ino) return 0;
  if (offset < 0) offset = lseek(fd, 0, SEEK_CUR);
  if (offset >= bad_offset + 4096 || offset + count <= bad_offset) return 0;
  errno = EIO;
  return -1;
}

ssize_t read(int fd, void *buffer, size_t count) {
  return check_range(fd, -1, count) ? -1 : syscall(SYS_read, fd, buffer, count);
}

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) {
  return check_range(fd, offset, count) ? -1 : syscall(SYS_pread64, fd, buffer, count, offset);
}

ssize_t write(int fd, const void *buffer, size_t count) {
  return check_range(fd, -1, count) ? -1 : syscall(SYS_write, fd, buffer, count);
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
  return check_range(fd, offset, count) ? -1 : syscall(SYS_pwrite64, fd, buffer, count, offset);
}
