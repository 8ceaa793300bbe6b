package coop.cirrane.node.storage.segment;

import com.google.common.collect.ImmutableList;
import coop.cirrane.node.disk.LastPage;

/**
 * The files with the {@link LastPage} of an appender. Appends continue during a sync, so syncs
 * alternate between two files, and the copy of the last completed sync is never being written.
 */
public enum PageCopyFiles {
  TIP(LastPage.FILE_NAME),
  BACKFILL(LastPage.FILE_NAME + "-backfill");

  final ImmutableList<String> names;

  PageCopyFiles(String firstName) {
    names = ImmutableList.of(firstName, firstName + "-2");
  }
}
