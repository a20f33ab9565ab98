import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.Scanner;
import mobile.*;

/**
 * A peer that prints its events, and takes commands on the standard input.
 *
 * <p>Usage: Peer URL TOKEN DIRECTORY
 */
public class Peer implements Listener, Decoder {
  static final int FRAME_RATE = 15;
  /** The start of a VP8 keyframe of 640 by 360 pixels. */
  static final byte[] KEYFRAME_HEADER = {0x10, 0x02, 0, (byte) 0x9d, 0x01, 0x2a, (byte) 0x80, 0x02, 0x68, 0x01};
  static final byte[] OPUS_SILENCE = {(byte) 0xf8, (byte) 0xff, (byte) 0xfe};

  public static void main(String[] arguments) throws Exception {
    Peer peer = new Peer();
    UplinkList uplinks = new UplinkList();
    uplinks.addUplink("phone0", "127.0.0.1", "", "unmetered");
    Config config = new Config();
    config.setURLs(arguments[0]);
    config.setTokens(() -> arguments[1]);
    config.setDirectory(arguments[2]);
    config.setListener(peer);
    config.setDecoder(peer);
    config.setLogger(System.err::println);
    config.setUplinks(uplinks);
    Session session = Mobile.connect(config);
    Thread devices = new Thread(() -> captureMedia(session));
    devices.setDaemon(true);
    devices.start();
    for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
      switch (input.next()) {
        case "file" -> session.sendFile(input.next(), "", false);
        case "message" -> session.sendMessage("chat", input.next().getBytes(StandardCharsets.UTF_8), false);
        case "mute" -> session.setMuted(true);
        case "leave" -> session.leave();
        default -> throw new IllegalArgumentException("unknown command");
      }
    }
    session.close();
    System.exit(0);
  }

  static void captureMedia(Session session) {
    Random random = new Random(1);
    byte[] pixels = new byte[64];
    for (; ; java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000 / FRAME_RATE)) {
      session.sendAudio(OPUS_SILENCE, Mobile.readClockUs());
      if (!session.getRole().equals("field")) continue;
      random.nextBytes(pixels);
      FramePlan plan = session.planCapturedFrame(Mobile.readClockUs(), Mobile.computeFingerprint(pixels));
      if (plan == null) continue;
      byte[] frame = new byte[(int) (plan.getBitrate() / 8 / FRAME_RATE)];
      random.nextBytes(frame);
      frame[0] |= 1;
      if (plan.getKeyframe()) System.arraycopy(KEYFRAME_HEADER, 0, frame, 0, KEYFRAME_HEADER.length);
      session.sendFrame(plan, frame, plan.getKeyframe());
    }
  }

  public void handleStatus(Status status) {
    System.out.println("status " + status.getStatus() + " " + status.getUplink());
  }

  public void handleSettings(Settings settings) {
    if (settings.getRemote() != null) System.out.println("remote muted " + settings.getRemote().getMuted());
  }

  public void handleTransfer(Transfer transfer) {
    System.out.println("transfer " + transfer.getName() + " " + transfer.getState());
  }

  public void handleMessage(String sender, String topic, byte[] payload) {
    System.out.println("message " + topic + " " + new String(payload, StandardCharsets.UTF_8));
  }

  public void handleAudio(String speaker, byte[] packet, long capturedAtUs) {
    System.out.println("audio " + packet.length);
  }

  public void handleParticipants(ParticipantList participants) {}

  public void decode(Frame frame, byte[] payload) {
    System.out.println("frame " + frame.getCodec());
  }

  public void reset() {}
}
